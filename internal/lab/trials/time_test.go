package trials

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/charter"
)

// All of a nation's replicas are killed, and start again hours later. Every clock is right.
func TestTheFirstOrdersAfterAnOutageGetWindowsThatAreStillToCome(t *testing.T) {
	long(t)
	const rounds = 4
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Satellites: rounds}, Speed: 3000})
	for round := range rounds {
		restart := tr.kill(launch.AllReplicas(0))
		tr.must(tr.accord.Clock().SleepUntil(t.Context(), tr.now().Unix()+9000))
		ctx := tr.ctx()
		var desks sync.WaitGroup
		for replica := range 3 {
			desk := tr.replica(0, replica)
			desks.Go(func() {
				// Each try has its own id, so an answer is never that of an earlier try.
				for try := 0; ctx.Err() == nil; try++ {
					sent := tr.now()
					o, err := desk.Submit(ctx, client.Request{ID: fmt.Sprintf("a%d-%d-%d", round, replica, try), Satellite: new(round), DurationS: 1}.Exact())
					if err != nil {
						time.Sleep(2 * time.Millisecond)
						continue
					}
					if o.Window != nil && o.Window.Start.Before(sent) {
						t.Errorf("restart %d: replica %d answers %s, with a window that opened %v before the order was sent", round, replica, o.State, sent.Sub(o.Window.Start))
					}
					return
				}
				t.Errorf("restart %d: replica %d never answered", round, replica)
			})
		}
		restart()
		desks.Wait()
	}
}

// expectRightTime fails unless a nation's ledger dates a new order by the true time.
func (tr trial) expectRightTime(nation int, id string) {
	tr.Helper()
	sent := tr.now()
	tr.granted(nation, during(id, tr.hour(10), 1))
	answered := tr.now()
	var order client.Order
	tr.await(func(ctx context.Context) (err error) {
		order, err = tr.desks[nation].Order(ctx, id)
		return err
	})
	if at := order.History[0].At; at.Before(sent.Add(-time.Minute)) || at.After(answered.Add(time.Minute)) {
		tr.Fatalf("order %s is dated %v after it was sent, and was answered after %v", id, at.Sub(sent), answered.Sub(sent))
	}
}

// awaitLead waits until a replica has noticed how far its machine's clock is ahead.
func (tr trial) awaitLead(nation, replica int, leadS int64) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		status, err := tr.replica(nation, replica).Status(ctx)
		return unless(status.ClockLeadS == leadS, err, "replica %d takes its clock to be %d s ahead", replica, status.ClockLeadS)
	})
}

func TestABadTimeServerMovesNoLedgerThoughAllItsReplicasRestart(t *testing.T) {
	const yearS = 365 * 24 * 3600
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1}})
	tr.expectRightTime(0, "before")
	tr.awaitTimeMarks(3)
	tr.fault(tr.accord.Skew(tr.ctx(), launch.AllReplicas(0), yearS))
	for replica := range 3 {
		tr.awaitLead(0, replica, yearS)
	}
	tr.expectRightTime(0, "running")
	tr.kill(launch.AllReplicas(0))()
	tr.expectRightTime(0, "restarted")
	tr.checkSaved()
}

// awaitTimeMarks returns the files in which replicas keep the time across a restart.
func (tr trial) awaitTimeMarks(count int) (marks []string) {
	tr.Helper()
	if _, ok := tr.accord.Clock().Mark(0); !ok {
		tr.Skip("this system does not name its boot")
	}
	tr.await(func(context.Context) (err error) {
		marks, err = filepath.Glob(filepath.Join(tr.accord.Dir(), "data", "*", "time.json"))
		marks = slices.DeleteFunc(marks, func(path string) bool { // those from before the clock was started
			var mark clock.Mark
			text, _ := os.ReadFile(path)
			_ = json.Unmarshal(text, &mark)
			_, current := tr.accord.Clock().Carry(mark)
			return !current
		})
		return unless(len(marks) == count, err, "only %v have been saved", marks)
	})
	return marks
}

// powerOff kills a nation's replicas as if their machines had stopped too, so that they lose count of the time.
func (tr trial) powerOff(nation int) (restart func()) {
	restart = tr.kill(launch.AllReplicas(nation))
	for replica := range tr.accord.APIs(nation) {
		tr.must(os.RemoveAll(filepath.Join(tr.dataDir(nation, replica), "time.json")))
	}
	return restart
}

// countedFrom returns the time from which three replicas agree that they have counted.
func (tr trial) countedFrom() (fromMs int64) {
	marks := tr.awaitTimeMarks(3)
	tr.await(func(context.Context) error {
		from := map[int64]bool{}
		for _, path := range marks {
			var mark struct{ CountedFromMs int64 }
			text, _ := os.ReadFile(path)
			_ = json.Unmarshal(text, &mark)
			fromMs, from[mark.CountedFromMs] = mark.CountedFromMs, true
		}
		return unless(len(from) == 1 && fromMs != 0, nil, "they count from %v", from)
	})
	return fromMs
}

// A ledger takes any later start of the count for a gap in its time, which can cost orders.
func TestReplicasThatRestartGoOnCountingFromTheSameTime(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1}})
	before, marks := tr.countedFrom(), tr.awaitTimeMarks(3)
	restart := tr.kill(launch.AllReplicas(0))
	tr.must(os.Remove(marks[0])) // so that a new one shows what the others have taken up
	restart()
	if after := tr.countedFrom(); after != before {
		t.Errorf("they counted from %d, and now from %d", before, after)
	}
}

// Its satellites all restart too, so a gap would cost every order that is sealed.
func TestAnAccordThatIsResumedHasNoGapInItsTime(t *testing.T) {
	config := launch.Config{Dir: t.TempDir(), Size: charter.Size{Nations: 1, Satellites: 1}}
	tr := start(t, config)
	before := tr.countedFrom()
	tr.await(func(context.Context) error {
		return unless(tr.now().UnixMilli() > before+60_000, nil, "no time has passed")
	})
	tr.must(tr.accord.Stop())
	if after := attend(t, launchtest.Start(t, config)).countedFrom(); after != before {
		t.Errorf("they counted from %d, and now from %d", before, after)
	}
}

func TestClocksThatGoWrongInTurnMoveNoLedger(t *testing.T) {
	const dayS = 24 * 3600
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1}})
	tr.expectRightTime(0, "before")
	tr.awaitTimeMarks(3)
	tr.fault(tr.accord.Skew(tr.ctx(), launch.Replica(0, 0), dayS))
	tr.awaitLead(0, 0, dayS)
	tr.kill(launch.Replica(0, 0))
	tr.fault(tr.accord.Skew(tr.ctx(), launch.Replica(0, 1), dayS))
	tr.awaitLead(0, 1, dayS)
	tr.expectRightTime(0, "after")
}

func TestAnAdministratorUndoesALeap(t *testing.T) {
	const yearS = 365 * 24 * 3600
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2}})
	tr.granted(0, during("kept", tr.hour(9), 1))
	marks := tr.awaitTimeMarks(6)
	restart := tr.kill(launch.AllReplicas(0))
	for _, mark := range marks { // as if the machines had restarted too
		tr.must(os.Remove(mark))
	}
	tr.kill(launch.Station(0))() // it restarts too, or its uptime would give the time
	mend := tr.fault(tr.accord.Skew(tr.ctx(), launch.AllReplicas(0), yearS))
	restart()
	tr.granted(0, during("astray", tr.hour(yearS/3600+40), 1))
	if _, err := tr.desks[0].SetTime(tr.ctx(), tr.now(), "too soon"); err == nil {
		t.Fatal("the time was set while the clocks were still wrong")
	}
	mend()
	for replica := range 3 {
		tr.awaitLead(0, replica, -yearS)
	}
	tr.await(func(ctx context.Context) error {
		_, err := tr.desks[0].SetTime(ctx, tr.now(), "the clocks are mended")
		return err
	})
	for replica := range 3 {
		tr.awaitLead(0, replica, 0)
	}
	for _, id := range []string{"kept", "astray"} {
		_, err := tr.desks[0].Order(tr.ctx(), id)
		tr.must(err)
	}
	theirs := tr.granted(1, during("theirs", tr.hour(10), 1))
	tr.await(func(ctx context.Context) error {
		_, err := tr.desks[0].Claim(ctx, 1, theirs.Serial)
		return err
	})
	if order, err := tr.desks[0].Order(tr.ctx(), "astray"); err != nil || order.State != client.Cancelled && !order.Cancelling {
		t.Errorf("the order for next year is %s (%v)", order.State, err)
	}
	tr.expectRightTime(0, "after")
}

// It comes back after four days with a clock that has stood still, and hears its partners before that is mended.
func TestANationThatIsBehindLosesNoDeedThatSeemsTooFarAhead(t *testing.T) {
	const away = 100 * time.Hour
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}})
	tr.awaitPartners()
	comeBack := tr.powerOff(0)
	tr.must(tr.accord.Advance(away))
	hour := tr.hour(60)
	tr.await(func(ctx context.Context) error {
		_, err := tr.desks[1].Give(ctx, client.Gift{ID: "far", Receiver: 0, Hour: hour, EnergyJ: 1000})
		return err
	})
	awaitCredit := func(believer int) {
		tr.await(func(ctx context.Context) error {
			quota, err := tr.desks[believer].Quota(ctx, 0, hour, 1)
			credited := len(quota.Hours) == 1 && quota.Hours[0].Nations[0].Held.EnergyJ == tr.shareJ()+1000
			return unless(credited, err, "nation %d does not know of the gift", believer)
		})
	}
	awaitCredit(2)
	theirs := tr.granted(1, during("theirs", tr.hour(10), 1))

	mend := tr.fault(tr.accord.Skew(tr.ctx(), launch.AllReplicas(0), -away.Seconds()))
	comeBack()
	tr.await(func(ctx context.Context) error {
		_, err := tr.desks[0].Claim(ctx, 1, theirs.Serial)
		return err
	})
	tr.await(func(ctx context.Context) error { // so it has committed something by the wrong time
		_, err := tr.desks[0].Submit(ctx, during("astray", tr.hour(-90), 1))
		return err
	})
	mend()
	awaitCredit(0)
}

// Two nations of three come back after four days with clocks that have stood still. They agree with each other.
func TestAMajorityThatIsBehindLosesNoTimetable(t *testing.T) {
	const away = 100 * time.Hour
	tr := start(t, launch.Config{Size: charter.Size{Nations: 3, Replicas: 1}})
	tr.awaitPartners()
	comeBack := []func(){tr.powerOff(0), tr.powerOff(1)}
	tr.must(tr.accord.Advance(away))
	coming := client.PassFilter{Station: new(2), From: tr.hour(1), To: tr.hour(7)}
	awaitPasses := func(believer int) {
		tr.await(func(ctx context.Context) error {
			passes, err := tr.desks[believer].Passes(ctx, coming)
			return unless(len(passes.Items) > 0, err, "nation %d knows no pass over nation 2's station", believer)
		})
	}
	awaitPasses(2)
	theirs := tr.granted(2, during("theirs", tr.hour(10), 1))

	var mends []func()
	for nation := range comeBack {
		mends = append(mends, tr.fault(tr.accord.Skew(tr.ctx(), launch.AllReplicas(nation), -away.Seconds())))
		comeBack[nation]()
	}
	tr.await(func(ctx context.Context) error {
		_, err := tr.desks[0].Claim(ctx, 2, theirs.Serial)
		return err
	})
	time.Sleep(6 * time.Second) // the length of the fault, in which each nation asks the others the time again
	for nation, mend := range mends {
		mend()
		tr.await(func(ctx context.Context) error {
			_, err := tr.desks[nation].SetTime(ctx, tr.now(), "the clocks are mended")
			return err
		})
	}
	awaitPasses(0)
}

// Nation 0's machines all restart under a bad time server. Its station has stayed up.
func TestAColdStartTakesTheTimeFromAStation(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1}, Speed: 1})
	tr.awaitAnchors(1)
	restart := tr.powerOff(0)
	tr.fault(tr.accord.Skew(tr.ctx(), launch.AllReplicas(0), 365*24*3600))
	restart()
	tr.expectRightTime(0, "after")
}

// awaitAnchors waits until each of three replicas has saved an anchor for each of so many stations.
func (tr trial) awaitAnchors(stations int) {
	for replica := range 3 {
		tr.await(func(context.Context) error {
			var saved struct{ Anchors []struct{ Boot uint64 } }
			text, err := os.ReadFile(filepath.Join(tr.dataDir(0, replica), "anchors.json"))
			_ = json.Unmarshal(text, &saved)
			return unless(len(saved.Anchors) == stations && !slices.Contains(saved.Anchors, struct{ Boot uint64 }{}), err, "it has %v", saved)
		})
	}
}

// The replicas' clock files stop, and go on from where they stood. So neither of their mission clocks counts that time.
func TestAThawedNationTakesTheTimeFromItsStations(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Stations: 3}, Speed: 20})
	tr.awaitAnchors(3)
	set := func(setting clock.Setting) {
		paths, err := filepath.Glob(filepath.Join(tr.accord.Dir(), "clocks", "nation-0-*"))
		tr.must(unless(len(paths) == 3, err, "the replicas' clock files are %v", paths))
		for _, path := range paths {
			tr.must(setting.Save(path))
		}
		for replica := range paths {
			process, err := os.FindProcess(tr.process(launch.Replica(0, replica).Identity()).PID)
			tr.must(err)
			tr.must(process.Signal(syscall.SIGHUP))
		}
	}
	stopped := tr.now()
	set(clock.Setting{Mission: stopped})
	tr.must(tr.accord.Clock().SleepUntil(t.Context(), stopped.Unix()+120))
	set(clock.Setting{Mission: stopped, Wall: time.Now(), Speed: 20})
	for replica := range 3 {
		tr.await(func(ctx context.Context) error {
			status, err := tr.replica(0, replica).Status(ctx)
			return unless(status.ClockLeadS < -100, err, "replica %d takes its clock to be %d s ahead", replica, status.ClockLeadS)
		})
	}
	tr.expectRightTime(0, "thawed")
}

// The nation has no partner that could tell it that its machines' clocks have only leapt.
func TestOrdersRunOnASatelliteThatRestartsWhileTheNationsClocksAreAhead(t *testing.T) {
	long(t)
	const yearS = 365 * 24 * 3600
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Stations: 3}, Speed: passSpeed})
	tr.awaitAnchors(3)
	tr.fault(tr.accord.Skew(tr.ctx(), launch.AllReplicas(0), yearS))
	tr.kill(launch.Satellite(0))()
	tr.granted(0, during("after", tr.hour(4), 1))
	tr.awaitOrder(0, "after", client.Executed, "")
}
