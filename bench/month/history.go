package month

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// stepS is how much mission time one batch covers.
const stepS = 60

// A history drives the real ledger through a Raft group of one, as fast as it goes.
// It stands in for the desks, the satellites and the partners.
type history struct {
	charter  *charter.Charter
	key      ed25519.PrivateKey // the nation's
	replica  *replica.Replica
	partners *partners
	now      int64
	aboard   [][]*msg.Command // by satellite: those that have yet to run

	// The replica changes these only while a proposal is waited for.
	db     *pebble.DB
	ledger *ledger.Ledger
}

func (h *history) Load(db *pebble.DB) (err error) {
	h.db = db
	h.ledger, err = ledger.Load(h.charter, self, disk.Reader(db))
	return err
}

func (h *history) Unload() {}

func (h *history) Apply(b *pebble.Batch, proposals [][]byte) (results []any, err error) {
	buffer := disk.NewBuffer(b)
	for _, proposal := range proposals {
		batch := new(ledger.Batch)
		err = errors.Join(err, batch.UnmarshalVT(proposal))
		results = append(results, h.ledger.Apply(buffer, batch).Results)
	}
	buffer.Flush()
	return results, errors.Join(err, b.Commit(pebble.NoSync))
}

// build makes a site's history, unless an earlier run has.
func (s site) build(ctx context.Context) error {
	if _, err := os.Stat(s.path(summaryFile)); err == nil {
		return nil
	}
	c, keys, err := s.found()
	if err != nil {
		return err
	}
	h := &history{charter: c, key: keys.Nations[self], now: c.Start.Unix(), aboard: make([][]*msg.Command, len(c.Satellites))}
	if h.partners, err = newPartners(c, keys, s.path(mirrorDir)); err != nil {
		return err
	}
	defer os.RemoveAll(s.path(scratchDir))
	if err := replica.Found(s.path(scratchDir)); err != nil {
		return err
	}
	h.replica, err = replica.Open(replica.Config{Dir: s.path(scratchDir), Members: 1, Machine: h, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	stopped := make(chan error, 1)
	go func() { stopped <- h.replica.Run(running) }()
	summary, err := h.live(running, s)
	stop()
	if err := errors.Join(err, <-stopped, h.partners.close()); err != nil {
		return err
	}
	return os.WriteFile(s.path(summaryFile), []byte(summary), 0o600)
}

func (h *history) live(ctx context.Context, s site) (summary string, err error) {
	if _, err := h.replica.Lead(ctx); err != nil {
		return "", err
	}
	if err := h.turnHour(ctx); err != nil {
		return "", err
	}
	policy := ledger.DefaultPolicy()
	policy.RetentionS = int64(s.retentionDays) * dayS
	if err := h.step(ctx, []*ledger.Command{{Does: &ledger.Command_Policy{Policy: policy}}}); err != nil {
		return "", err
	}
	growth, err := os.Create(s.path(growthFile))
	if err != nil {
		return "", err
	}
	defer growth.Close()
	fmt.Fprintln(growth, censusHeading)
	for day := range s.days {
		if err := h.liveDay(ctx, day); err != nil {
			return "", fmt.Errorf("day %d: %w", day+1, err)
		}
		if (day+1)%censusEveryDays == 0 {
			fmt.Fprintln(growth, h.census(s, day+1))
		}
	}
	past, grantedBefore, _ := h.ledger.Counts()
	if err := errors.Join(h.bookAhead(ctx), h.partners.echo(disk.Reader(h.db), h.now, h.ledger.Policy().RetentionS)); err != nil {
		return "", err
	}
	_, granted, _ := h.ledger.Counts()
	backup, err := os.Create(s.path(backupFile))
	if err != nil {
		return "", err
	}
	summary = fmt.Sprintf("%d own orders taken (%d granted), %d booked ahead, %d partners' claims kept", past, grantedBefore, granted-grantedBefore, h.partners.claims())
	return summary, errors.Join(h.replica.Backup(ctx, backup), backup.Close())
}

func (h *history) liveDay(ctx context.Context, day int) error {
	c, dawn := h.charter, h.now
	header := workload.Header{Nations: 1, Satellites: len(c.Satellites), Stations: len(c.Stations), Speed: 1, Ends: dayS}
	events := workload.Routine(header, ordersPerHour, uint64(day)).Events
	for h.now < dawn+dayS {
		commands := h.passes()
		for ; len(events) > 0 && dawn+int64(events[0].At) < h.now+stepS; events = events[1:] {
			commands = append(commands, command(events[0], day, dawn))
		}
		if err := h.step(ctx, commands); err != nil {
			return err
		}
		if h.now += stepS; h.now%escrow.HourS == 0 {
			if err := h.turnHour(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *history) turnHour(ctx context.Context) error {
	if err := h.step(ctx, h.partners.timetables(h.now/escrow.HourS+ledger.ScheduleHours)); err != nil {
		return err
	}
	return errors.Join(h.lend(ctx), h.partners.echo(disk.Reader(h.db), h.now, h.ledger.Policy().RetentionS))
}

// lend gives partners a little energy of the next hour, and publishes the deeds.
func (h *history) lend(ctx context.Context) error {
	var gifts []*ledger.Command
	for i := range int32(deedsPerHour) {
		give := &ledger.Give{Receiver: 1 + i%(absentee-1), Satellite: i % imagers, Hour: h.now/escrow.HourS + 1, EnergyJ: 10}
		gifts = append(gifts, &ledger.Command{By: "lender", Does: &ledger.Command_Give{Give: give}})
	}
	if err := h.step(ctx, gifts); err != nil {
		return err
	}
	publish := new(ledger.Publish)
	for _, deed := range h.ledger.Unsigned() {
		signed := escrow.SignAsAll(h.charter, h.partners.keys, h.ledger.Nation(), h.key, deed.Body)
		publish.Signatures = append(publish.Signatures, &ledger.Signature{Deed: deed.Number, Signature: signed.Signature, Countersignatures: signed.Countersignatures})
	}
	return h.step(ctx, []*ledger.Command{{Does: &ledger.Command_Publish{Publish: publish}}})
}

// step commits some commands, and then ticks until nothing is due.
func (h *history) step(ctx context.Context, commands []*ledger.Command) error {
	for more := true; more; commands = nil {
		commands = append(commands, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{NoticeS: stepS}}})
		answer, err := h.replica.Propose(ctx, msg.Encode(&ledger.Batch{Version: release.Ledger, Now: h.now, Commands: commands}))
		if err != nil {
			return err
		}
		for i, result := range answer.([]ledger.Result) {
			// A desk's stray retry may come too late, or there may be nothing to lend, which is no fault.
			if more = result.More; result.Err != nil && commands[i].By == "" {
				return result.Err
			}
		}
	}
	return h.ledger.Ready() // a halted ledger would make a short history, and very fast
}

func orderID(day int, id string) string { return fmt.Sprintf("day%d-%s", day, id) }

func command(event workload.Event, day int, dawn int64) *ledger.Command {
	if event.Cancel != nil {
		return &ledger.Command{By: "desk", Does: &ledger.Command_Cancel{Cancel: orderID(day, event.Cancel.ID)}}
	}
	o := event.Order
	r := &ledger.Request{
		Id: orderID(day, o.ID), NotBefore: dawn + o.NotBefore, NotAfter: dawn + o.NotAfter,
		DurationS: o.DurationS, EnergyJ: o.EnergyJ, StorageMb: o.StorageMB, Acknowledge: ledger.Request_NOW,
	}
	if o.Acknowledge == workload.InTurn {
		r.Acknowledge = ledger.Request_IN_TURN
	}
	if o.Satellite != nil {
		r.Satellite = int32(*o.Satellite)
	} else {
		r.Satellite = int32(o.NotBefore % imagers) // finding who sees a target would take most of the time
	}
	return submit(r)
}

func submit(r *ledger.Request) *ledger.Command {
	return &ledger.Command{By: "desk", Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: r}}}
}

const imagers = 200

// passes returns what the satellites report in the contacts that begin in this
// step. They take every command, and run it when its time comes.
func (h *history) passes() (reports []*ledger.Command) {
	for satellite, aboard := range h.aboard {
		for _, contact := range h.ledger.Contacts(satellite) {
			if contact.Start < h.now || contact.Start >= h.now+stepS {
				continue
			}
			report := &msg.Report{Satellite: int32(satellite), Nation: self, Heard: true}
			tell := func(c *msg.Command, state msg.State) {
				report.Receipts = append(report.Receipts, &msg.Receipt{Order: c.Order, Mandate: c.Mandate, Start: c.Start, AheadS: c.AheadS, State: state})
			}
			var waiting []*msg.Command
			for _, c := range aboard {
				if c.Start <= h.now {
					tell(c, msg.State_EXECUTED)
				} else {
					waiting = append(waiting, c)
				}
			}
			for _, c := range h.ledger.Draft(satellite, contact).Segment.Commands {
				if c.Cancel {
					tell(c, msg.State_CANCELLED)
				} else {
					tell(c, msg.State_ON_BOARD)
					waiting = append(waiting, c)
				}
			}
			h.aboard[satellite] = waiting
			pass := &ledger.Pass{Station: int32(contact.Station), Start: contact.Start}
			reports = append(reports, &ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: report, Pass: pass}}})
			break
		}
	}
	return reports
}

// bookAhead sends a full hour's load for every hour that orders can reach.
func (h *history) bookAhead(ctx context.Context) error {
	random := rand.New(rand.NewPCG(1, 1))
	for from := h.now; from < h.now+h.charter.HorizonS; from += escrow.HourS {
		var commands []*ledger.Command
		for i := 0; float64(i) < ordersPerHour; i++ {
			commands = append(commands, submit(&ledger.Request{
				Id: fmt.Sprintf("plan%d-%d", from, i), Satellite: random.Int32N(int32(len(h.aboard))), NotBefore: from, NotAfter: from + 2*escrow.HourS,
				DurationS: 3, EnergyJ: 600, StorageMb: 300, Acknowledge: ledger.Request_IN_TURN,
			}))
		}
		if err := h.step(ctx, commands); err != nil {
			return err
		}
	}
	return nil
}
