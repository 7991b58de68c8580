package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// TestStories plays the transcripts in testdata; -rewrite writes them afresh.
// Times are hours:minutes:seconds since the start. Nation 0 acts, unless a step
// has nation=N. The steps are:
//
//	order ID [from=T] [by=T] [for=S] [energy=] [storage=] [in_turn] [urgent] [queue] [replaces=(ID,...)] [count=N]
//	cancel ID | list | quota hour=H | audit | wait until=T | retain days=N
//	give to=N hour=H [id=] [at=T for=S] [energy=] | hear from=N [again]
//	revoke|grant of=N [claims-hour=H] | certify of=N | fetch-key
//	forge to=N hour=H number=N [colluding]
//	pass | uplink keep=NAME | downlink NAME | unreachable [stations=(N,...)]
//	snapshot | reboot [empty|old] | skew by=S | lag by=S
//	backup | restore | show-head from=N
//	leap hours=H | stand-still until=T | set-time
//	close [station=N] [from=T] [until=T] | open [station=N] [at=T]
//
// A pass is a whole contact, at any time. An uplink is half of one: the report
// is kept until a downlink delivers it.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		s := &story{world: newWorld(t), reports: map[string]*msg.Report{}}
		s.onOutcome, s.onEntry = s.tellOutcome, s.tellEntry
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.t, s.told, s.quiet = t, nil, false
			if err := s.step(args{t, d, s.start}); err != nil {
				s.tell("error: %v", err)
			}
			s.compareTwins()
			return strings.Join(s.told, "\n")
		})
	})
}

type story struct {
	*world
	reports map[string]*msg.Report
	backup  *store.Memory
	oldDisk onboard.Disk
	told    []string
	quiet   bool // about orders
}

// args reads one step's arguments.
type args struct {
	t *testing.T
	*datadriven.TestData
	start int64
}

func (a args) number(key string, otherwise int64) int64 {
	a.MaybeScanArgs(a.t, key, &otherwise)
	return otherwise
}

func (a args) word(key string) (word string) {
	a.MaybeScanArgs(a.t, key, &word)
	return word
}

func (a args) hour(key string) int64 { return a.start/hourS + a.number(key, 0) }

func (a args) time(key string) int64 {
	if !a.HasArg(key) {
		return 0
	}
	var hours, minutes, seconds int64
	if _, err := fmt.Sscanf(a.word(key), "%d:%d:%d", &hours, &minutes, &seconds); err != nil {
		a.Fatalf(a.t, "%s: %v", key, err)
	}
	return a.start + hours*hourS + minutes*60 + seconds
}

func (s *story) step(a args) error {
	n := int(a.number("nation", 0))
	nation := s.nations[n]
	switch a.Cmd {
	case "order":
		return s.order(n, a)
	case "cancel":
		return s.answer(n, &ledger.Command{By: "desk", Does: &ledger.Command_Cancel{Cancel: a.CmdArgs[0].Key}})
	case "give":
		return s.tellGift(n, a)
	case "hear":
		return s.hear(n, int(a.number("from", 0)), a.HasArg("again"))
	case "revoke", "grant":
		return s.tellVote(n, a)
	case "close", "open":
		return s.tellClosure(n, a)
	case "leap":
		s.leap(n, a.number("hours", 0)*hourS)
	case "stand-still":
		s.standStill(n, a.time("until"))
	case "set-time":
		return s.setTime(n)
	case "retain":
		return s.do(n, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: a.number("days", 0) * 24 * hourS}}}).Err
	case "show-head":
		head := authority(n).Head(s.nations[a.number("from", 0)].store)
		return s.do(n, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}}).Err
	case "forge":
		id := &msg.DeedID{Giver: int32(n), Mandate: escrow.FirstMandate, Number: uint64(a.number("number", 0))}
		d := &msg.Deed{Id: id, Receiver: int32(a.number("to", 0)), Hour: a.hour("hour"), EnergyJ: 1000}
		deed := s.bestOf(d)
		if a.HasArg("colluding") {
			deed = s.collude(n, deed.Body)
		}
		s.forge(n, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: deed}}))
	case "certify": // with nation 0's vote, and one of its own that it doesn't publish
		honest, _ := s.nations[0].Governance().Ballot(s.motion(msg.Motion_REVOKE, int(a.number("of", 0))))
		lie := &msg.Vote{Motion: honest.Motion, Voter: int32(n), LastHour: honest.LastHour}
		certificate := &msg.Certificate{Votes: []*msg.Signed{s.accord.Sign(s.keys.Nations[0], honest), s.accord.Sign(s.keys.Nations[n], lie)}}
		s.forge(n, msg.Encode(&msg.Notice{About: &msg.Notice_Certificate{Certificate: certificate}}))
	case "wait":
		s.wait(a.time("until"))
	case "tick":
		s.tick(n)
	case "fetch-key":
		nation.keys = [][]byte{laterKey.Public().(ed25519.PublicKey)}
		s.tick(n)
	case "unreachable":
		var stations []int
		a.MaybeScanArgs(a.t, "stations", &stations)
		nation.unreachable = nil
		for _, station := range stations {
			nation.unreachable = append(nation.unreachable, int32(station))
		}
		s.tick(n)
	case "pass":
		s.pass(n)
	case "uplink":
		s.tick(n)
		s.reports[a.word("keep")] = s.uplink(n, s.sign(n, nation.Draft(0, s.contact())))
	case "downlink":
		s.downlink(n, s.reports[a.CmdArgs[0].Key])
	case "reboot":
		if a.HasArg("empty") {
			clear(s.disk)
		} else if a.HasArg("old") {
			s.disk = s.oldDisk
		}
		s.reboot(s.disk)
	case "snapshot":
		s.oldDisk = maps.Clone(s.disk)
	case "skew":
		s.skewS = a.number("by", 0)
	case "lag":
		s.lagS = a.number("by", 0)
	case "backup":
		s.backup = nation.store.Clone()
	case "restore":
		s.restore(n, s.backup)
	case "list":
		for _, o := range s.orders(n) {
			s.tell("%s", s.describe(n, o))
		}
	case "quota":
		s.tellQuota(n, a.hour("hour"))
	case "audit":
		for act := range (ledger.Archive{Reader: nation.store}).Acts(0) {
			s.tell("%s %s: %s", s.clock(act.At), act.Kind, act.What)
		}
	default:
		a.Fatalf(a.t, "no step is called %s", a.Cmd)
	}
	return nil
}

func (s *story) order(n int, a args) error {
	r := &ledger.Request{
		Id: a.CmdArgs[0].Key, NotBefore: a.time("from"), NotAfter: a.time("by"), DurationS: a.number("for", 10),
		EnergyJ: a.number("energy", 100), StorageMb: a.number("storage", 10), Queue: a.HasArg("queue"), Urgent: a.HasArg("urgent"),
	}
	if a.MaybeScanArgs(a.t, "replaces", &r.Replaces); a.HasArg("in_turn") {
		r.Acknowledge = ledger.Request_IN_TURN
	}
	submit := &ledger.Command{By: "desk", Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}
	s.quiet = true
	for i := range a.number("count", 1) - 1 {
		r.Id = fmt.Sprint(a.CmdArgs[0].Key, i+1)
		s.do(n, submit)
	}
	r.Id, s.quiet = a.CmdArgs[0].Key, false
	return s.answer(n, submit)
}

// answer tells a command's answer even if nothing changed.
func (s *story) answer(n int, command *ledger.Command) error {
	result := s.do(n, command)
	if result.Err == nil && len(s.told) == 0 {
		s.tell("as before: %s", s.describe(n, result.Order))
	}
	return result.Err
}

func (s *story) tellGift(n int, a args) error {
	give := &ledger.Give{Id: a.word("id"), Receiver: int32(a.number("to", 0)), Hour: a.hour("hour"), EnergyJ: a.number("energy", 0)}
	if at := a.time("at"); at != 0 {
		give.Time = []*msg.Span{{Start: at, End: at + a.number("for", 10)}}
	}
	result := s.give(n, give)
	if d := result.Deed; d != nil {
		s.tell("deed %s gives nation %d %d s and %d J", d.ID, d.Receiver, d.Seconds(), d.Budget.EnergyJ)
	}
	return result.Err
}

func (s *story) tellVote(n int, a args) error {
	kind := msg.Motion_Kind(msg.Motion_Kind_value[strings.ToUpper(a.Cmd)])
	vote, err := s.nations[n].Governance().Ballot(s.motion(kind, int(a.number("of", 0))))
	if err != nil {
		return err
	}
	if a.HasArg("claims-hour") {
		vote.LastHour = a.hour("claims-hour")
	}
	return s.vote(n, vote)
}

func (s *story) tellQuota(n int, hour int64) {
	l := s.nations[n]
	for holder := range nations {
		mandate, live := l.Mandates().Current(holder, 0)
		line := fmt.Sprintf("nation %d holds %d s and %d J under mandate %d", holder,
			l.Book().Held(0, hour, holder).Len(), l.Book().Balance(0, hour, holder).EnergyJ, mandate)
		if !live {
			line += ", which is revoked"
		}
		s.tell("%s", line)
		for _, r := range l.Mandates().Concerning(holder) {
			s.tell("  there is a ruling to %s", strings.ToLower(r.Motion.Kind.String()))
		}
	}
	for _, d := range l.Book().Deeds(0, hour) {
		if d.Pending() {
			s.tell("deed %s is pending", d.ID)
			continue
		}
		s.tell("deed %s is %s%s", d.ID, d.Standing, map[bool]string{true: ", and in transit"}[l.InTransit(d) && d.Standing == escrow.Honoured])
	}
}

func (s *story) tell(format string, args ...any) {
	s.told = append(s.told, fmt.Sprintf(format, args...))
}

func (s *story) tellOutcome(n int, outcome *ledger.Outcome) {
	for _, o := range outcome.Changed {
		if line := s.describe(n, o); !s.quiet && (len(s.told) == 0 || s.told[len(s.told)-1] != line) {
			s.tell("%s", line)
		}
	}
	for _, incident := range outcome.Incidents {
		s.tell("nation %d reports nation %d: %v", n, incident.Nation, incident.Err)
	}
}

func (s *story) describe(n int, o *ledger.Order) string {
	parts := []string{o.State.Word()}
	add := func(applies bool, format string, args ...any) {
		if applies {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(o.Reason != 0, "%s", o.Reason.Word())
	add(o.Start != 0, "at %s", s.clock(o.Start))
	add(o.LaneNumber != 0, "lane number %d", o.LaneNumber)
	add(o.Mandate > escrow.FirstMandate, "mandate %d", o.Mandate)
	add(o.Passed != nil, "passed by %s", o.Passed.GetBy())
	add(o.ReplacedBy != "", "replaced by %s", o.ReplacedBy)
	add(o.Borrowed, "borrowed")
	add(o.Cancelling, "cancelling")
	add(o.Spoiled != 0, "spoiled by %s", o.Spoiled.Word())
	add(o.Advice.GetBehindOrder() != "", "behind %s", o.Advice.GetBehindOrder())
	add(o.Advice.GetCouldStart() != 0, "could start at %s", s.clock(o.Advice.GetCouldStart()))
	return fmt.Sprintf("nation %d, order %s: %s", n, o.Request.Id, strings.Join(parts, ", "))
}

func (s *story) tellEntry(e onboard.Entry) {
	switch {
	case e.Command != nil:
		s.tell("%s", strings.TrimSpace(fmt.Sprintf("satellite: %s serial %d of nation %d %s", e.Event, e.Command.Order, e.Nation, e.Reason)))
	case e.Event == onboard.Booted:
		s.tell("satellite: booted, disk %s", e.Disk)
	default:
		s.tell("satellite: %s, nation %d", e.Event, e.Nation)
	}
}
