// Package recovery makes a replica's disk from the log that a nation's keepers hold, so that the nation goes on under its mandate,
// with no partner's help. spec/sites.pml is the model.
//
// It rebuilds a ledger from any base and log that it finds, and trusts neither to be the latest. It then claims the keepers, after
// which they take nothing from earlier replicas, and asks them again. It goes on only if a quorum shows heads that the ledger covers.
// Everything that was ever confirmed is under one of those heads. judge.go has that rule, and keepers.go the calls.
//
// A claim stops replicas that are sound too. So the whole test is first made without one.
package recovery

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/node/logship"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// termsAhead puts the new replicas' Raft terms beyond those of earlier ones, so that partners and stations prefer their leader.
// It is added for each recovery that the ledger lacks too, so that replicas which were all recovered choose the last one's disk.
const termsAhead = 1 << 20

// A Machine is a ledger as Raft sees it.
type Machine interface {
	replica.Machine
	// Look lends the ledger and its store. The ledger is nil while an upgrade has closed it.
	Look(func(*ledger.Ledger, store.Reader))
}

// Config is what a recovery needs.
type Config struct {
	Charter  *charter.Charter // the founding one
	Endpoint *wire.Endpoint   // a replica's
	Dir      string
	Key      ed25519.PrivateKey // the nation's charter key
	// FindKey returns any key that the replica holds.
	FindKey    func(ed25519.PublicKey) (ed25519.PrivateKey, error)
	NewMachine func() Machine
	// NoticedWithin is how long earlier replicas that can't reach the keepers may go on answering reads.
	NoticedWithin time.Duration
	Log           *slog.Logger
}

// A Result tells of a recovery.
type Result struct {
	Station   int32 // whose base it began with
	BaseBytes uint64
	Entries   int
	Claimed   []int32
	Time      time.Time // the ledger's
}

// An attempt is a recovery from one base.
type attempt struct {
	Config
	keepers *keepers
	machine Machine
	rebuilt *logship.Rebuilt
	claim   *msg.Signed // nil until the keepers are claimed
	result  Result
}

// Recover makes a replica's disk, and refuses to replace one. After a failure the folder has none.
func Recover(ctx context.Context, config Config) (Result, error) {
	if err := replica.CheckNoDisk(config.Dir); err != nil {
		return Result{}, err
	}
	keepers := newKeepers(config.Endpoint)
	defer keepers.close()
	answers := keepers.ask(ctx)
	var failure error
	for _, from := range basesIn(answers) {
		a := &attempt{Config: config, keepers: keepers, machine: config.NewMachine()}
		a.result = Result{Station: from.station, BaseBytes: from.Log.Base.Bytes}
		config.Log.Info("reading a keeper's base", "station", from.station, "bytes", from.Log.Base.Bytes)
		accord := config.Charter.Fingerprint()
		err := logship.Rebuild(ctx, config.Dir, logship.Keys{Salt: accord[:], Find: config.FindKey}, keepers.source(from), a.machine, func(rebuilt *logship.Rebuilt) (uint64, error) {
			a.rebuilt = rebuilt
			return a.finish(ctx)
		})
		if err != nil && a.claim != nil {
			err = fmt.Errorf("%w. Some keepers have been claimed, so earlier replicas will halt: run this again once that is mended", err)
		}
		if err == nil || a.claim != nil || ctx.Err() != nil || errors.As(err, new(refusal)) || errors.As(err, new(*fs.PathError)) {
			return a.result, err
		}
		failure = cmp.Or(failure, err)
	}
	return Result{}, cmp.Or(failure, ctx.Err(), fmt.Errorf("%d of the nation's stations answered, and none holds a base of its log: %s", len(answers), otherwise))
}

// basesIn lists the keepers that have a base, with those first that are the likeliest to do. Among equals, the nearest is first.
func basesIn(answers []answer) []answer {
	found := slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.Log.GetBase() == nil })
	rank := func(a answer) (ballot chain.Ballot, index uint64) {
		if a.Log.Base.Run.GetId() == a.Log.Last.GetRun().GetId() {
			return chain.BallotOf(a.Head), a.Log.Last.End.GetIndex()
		}
		return chain.Ballot{}, 0
	}
	slices.SortStableFunc(found, func(a, b answer) int {
		one, index := rank(a)
		other, otherIndex := rank(b)
		return cmp.Or(cmp.Compare(other.Life, one.Life), cmp.Compare(other.Site, one.Site), cmp.Compare(otherIndex, index))
	})
	return found
}

// finish takes the ledger from its base to a new site.
func (a *attempt) finish(ctx context.Context) (term uint64, err error) {
	seen, err := a.round(ctx, nil)
	for rosters := (*charter.Charter)(nil); err == nil && seen.lack != nil && seen.charter != rosters; { // the log has told of other stations
		rosters = seen.charter
		seen, err = a.round(ctx, nil)
	}
	if err != nil || seen.lack != nil {
		return 0, cmp.Or(err, seen.lack)
	}

	ballot := chain.Ballot{Life: seen.ballot.Life, Site: ledger.SiteAfter(seen.highestSite, rand.Uint32())}
	if a.claim, err = a.sign(ballot, seen); err != nil {
		return 0, err
	}
	a.Log.Info("claiming the keepers", "stations", seen.quorum.Keepers())
	claimed := map[int32]bool{}
	for set := []int32(nil); !slices.Equal(set, seen.quorum.Keepers()); { // the log's end may have changed the set
		set = seen.quorum.Keepers()
		for _, station := range a.keepers.claim(ctx, seen.answers, set, a.claim) {
			claimed[station] = true
		}
		if seen, err = a.round(ctx, claimed); err != nil {
			return 0, err
		}
	}
	if seen.lack != nil {
		return 0, seen.lack
	}
	if !seen.ballot.Below(ballot) {
		return 0, errors.New("another recovery has overtaken this one")
	}
	a.result.Claimed, a.result.Entries, a.result.Time = slices.Sorted(maps.Keys(claimed)), a.rebuilt.Entries, time.Unix(seen.now, 0).UTC()
	term = seen.term + termsAhead*ledger.RecoveriesBetween(seen.ballot.Site, ballot.Site)
	opening := &ledger.Batch{Version: release.Ledger, Term: term, Nonce: rand.Uint64(), Commands: []*ledger.Command{ledger.NewSite(ballot.Site)}}
	if err := a.rebuilt.Append(msg.Encode(opening)); err != nil {
		return 0, err
	}
	noticed := time.Now().Add(a.NoticedWithin)
	if err := a.joinLogs(ctx, seen); err != nil {
		return 0, err
	}
	clock.Pause(ctx, time.Until(noticed))
	return term, ctx.Err()
}

// joinLogs gives the claimed keepers the end of the rebuilt ledger's log. One that doesn't take it is later sent a base.
func (a *attempt) joinLogs(ctx context.Context, seen standing) error {
	newest, _ := a.voices(seen)
	pieces := map[int32]*wire.LogPiece{}
	for _, from := range seen.answers {
		piece, err := a.rebuilt.Join(from.Log, append(newest, a.Key)[0])
		if err != nil {
			return err
		} else if piece != nil && slices.Contains(a.result.Claimed, from.station) {
			pieces[from.station] = piece
		}
	}
	a.keepers.call(ctx, slices.Collect(maps.Keys(pieces)), func(station int32) *wire.KeepRequest {
		// Partial leaves a keeper that is being refilled as it is.
		return &wire.KeepRequest{Log: pieces[station], KnowsClaim: a.claim.Signature, FollowsAny: true, Partial: true}
	})
	return nil
}

// round asks the stations, applies what their logs add, and judges the ledger by their answers. Only those that were claimed count, if any are given.
func (a *attempt) round(ctx context.Context, claimed map[int32]bool) (seen standing, err error) {
	answers := a.keepers.ask(ctx)
	var sources []logship.Source
	for _, from := range answers {
		if from.station == a.result.Station { // it has the latest site's log, where another may have an earlier site's unconfirmed end
			sources = slices.Insert(sources, 0, a.keepers.source(from))
		} else {
			sources = append(sources, a.keepers.source(from))
		}
	}
	missed, err := a.rebuilt.CatchUp(ctx, sources)
	for open := false; err == nil && !open; {
		var step *ledger.Batch
		a.machine.Look(func(l *ledger.Ledger, r store.Reader) {
			if open = l != nil; open {
				seen, err = a.judge(l, r, answers, claimed)
				_ = a.Endpoint.Learn(l.Rosters().Since(a.Endpoint.Rosters())...) // it fails only if the endpoint has heard of a better one
			} else {
				step = compat.NextStep(ledger.ReadStage(r))
			}
		})
		if !open { // it is an earlier release's, or was being upgraded
			err = a.rebuilt.Append(msg.Encode(step))
		}
	}
	if seen.lack != nil && missed != nil {
		a.Log.Warn("not every keeper's log could be read to its end", "error", missed)
	}
	return seen, err
}

// voices returns those of the nation's that the replica holds, the newest first, and why it lacks another.
func (a *attempt) voices(seen standing) (voices []ed25519.PrivateKey, missing error) {
	for _, public := range seen.voices {
		if key, err := a.FindKey(public); err == nil {
			voices = append(voices, key)
		} else {
			missing = cmp.Or(missing, err)
		}
	}
	return voices, missing
}

// sign makes a claim, which is a head that has a ballot and no position.
func (a *attempt) sign(ballot chain.Ballot, seen standing) (*msg.Signed, error) {
	voices, missing := a.voices(seen)
	log := ledger.ChangeLog(a.Endpoint.Self().Nation)
	head := &msg.Head{Nation: int32(log.Nation), Log: log.Kind, Hash: make([]byte, sha256.Size), Life: ballot.Life, Site: ballot.Site}
	claim := chain.SignHead(a.Charter.Fingerprint(), head, a.Key, voices...)
	if !log.Endorsed(a.Charter, claim, seen.voice...) {
		return nil, refusal{missing}
	}
	return claim, nil
}
