package drill

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/breakdown"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
)

// A Result is a workload as it was played, and the record of that.
type Result struct {
	Workload *workload.Workload
	Record   *record.Record
}

const workloadFile = "workload.jsonl"

// Save writes the result into a folder.
func (r *Result) Save(dir string) error {
	if err := r.Record.Save(dir); err != nil {
		return err
	}
	return writeFile(filepath.Join(dir, workloadFile), r.Workload.Write)
}

// Load reads what Save wrote.
func Load(dir string) (*Result, error) {
	r, err := record.Load(dir)
	if err != nil {
		return nil, err
	}
	w, err := workload.ReadFile(filepath.Join(dir, workloadFile))
	return &Result{Workload: w, Record: r}, err
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}

// A Report is what a drill found. Its JSON is that of `boreal drill --json`.
type Report struct {
	Name       string `json:"name"`
	Violations int    `json:"violations"`
	audit.Figures
	Fill       reference.Fill    `json:"fill"`
	NationFill []float64         `json:"nation_fill"`
	LaterS     float64           `json:"later_s"` // the median of how much later grants start than the reference scheduler's
	Alone      []reference.Alone `json:"alone,omitempty"`
	Loans      Loans             `json:"loans"`
	HotOrders  int               `json:"hot_orders"` // for the 5% of satellites that were most asked for
	Cost       *record.Cost      `json:"cost,omitempty"`
	// NationMsPerOrder is the processor time of one nation's replicas, on average, for each order sent to any nation.
	NationMsPerOrder float64 `json:"nation_ms_per_order,omitempty"`
	// GeneratorBehind means that the drill itself sent orders late, which the waits include.
	GeneratorBehind bool             `json:"generator_behind"`
	StalledS        float64          `json:"stalled_s,omitempty"` // in all, by the machine's host
	Checks          []audit.Finding  `json:"checks"`
	Time            *breakdown.Table `json:"time"`

	result *Result
	fates  []audit.Fate
	plan   *reference.Plan
	keys   map[workload.Key]workload.Key // the workload's, by those that were sent
}

// behindMs is how late the latest 1% of orders may be sent without remark.
const behindMs = 10

// Judge audits the record and scores it against the reference scheduler.
func (r *Result) Judge() (*Report, error) {
	run, c := r.Record.Run, r.Record.Charter
	var plan *reference.Plan
	planned := make(chan error, 1)
	go func() {
		var err error
		plan, err = reference.Schedule(c, shifted(r.Workload, run.Began-c.Start.Unix()), reference.Pooled)
		planned <- err
	}()
	r.Record.Script = r.script()
	verdict, err := audit.Audit(r.Record)
	if err = errors.Join(err, <-planned); err != nil {
		return nil, err
	}

	keys := map[workload.Key]workload.Key{}
	for _, event := range r.Workload.Events {
		if o := event.Order; o != nil && event.At >= 0 {
			keys[workload.Key{Nation: o.Nation, ID: apiID(run.IDPrefix, o.ID)}] = o.Key()
		}
	}
	outcomes := make(map[workload.Key]reference.Outcome, len(verdict.Fates))
	for _, fate := range verdict.Fates {
		outcomes[keys[workload.Key{Nation: fate.Nation, ID: fate.ID}]] = reference.Outcome{
			Served: fate.Served, Satellite: fate.Grant.Satellite, Start: fate.Grant.Start, Withdrawn: fate.Withdrawn,
		}
	}
	score := plan.Score(outcomes)
	var stalledS float64
	for _, stall := range run.Stalls {
		stalledS += (stall.To - stall.From).Seconds()
	}
	var nationMs float64
	if orders := verdict.Figures.AllOrders; run.Cost != nil && orders > 0 {
		nationMs = 1000 * run.Cost.ReplicasS / float64(orders*len(c.Nations))
	}
	return &Report{
		Alone: score.Alone, Loans: measureLoans(r.Workload.Header, c, verdict.Fates), NationMsPerOrder: nationMs,
		Name: run.Name, Violations: verdict.Violations, Figures: verdict.Figures, Checks: verdict.Findings,
		Fill: score.Fill, NationFill: score.Nations, LaterS: score.LaterS, HotOrders: plan.HotOrders, Cost: run.Cost,
		GeneratorBehind: verdict.Figures.SentLateMs.P99 > behindMs, StalledS: stalledS,
		Time:   breakdown.Make(r.Workload.Header, r.Record, breakdown.Orders(verdict.Fates)),
		result: r, fates: verdict.Fates, plan: plan, keys: keys,
	}, nil
}

// script reads from the workload, apart from the code that plays it, what should have been sent.
func (r *Result) script() (script []record.Scripted) {
	run, ends := r.Record.Run, r.Workload.Header.Ends
	for _, event := range r.Workload.Events {
		due := time.Duration(event.At / run.Speed * float64(time.Second))
		switch o, c := event.Order, event.Cancel; {
		case ends > 0 && event.At > ends:
		case o != nil:
			script = append(script, record.Scripted{Verb: record.Submit, Nation: o.Nation, ID: apiID(run.IDPrefix, o.ID), Due: due})
		case c != nil:
			script = append(script, record.Scripted{Verb: record.Cancel, Nation: c.Nation, ID: apiID(run.IDPrefix, c.ID), Due: due})
		}
	}
	return script
}

// shifted is a workload that begins later, since the reference counts from the
// charter's start and a running Accord is past that.
func shifted(w *workload.Workload, byS int64) *workload.Workload {
	if byS == 0 {
		return w
	}
	later := &workload.Workload{Header: w.Header, Events: slices.Clone(w.Events)}
	if score := w.Header.Score; score != nil {
		later.Header.Score = []float64{score[0] + float64(byS), score[1] + float64(byS)}
	}
	if w.Header.Ends > 0 {
		later.Header.Ends += float64(byS)
	}
	for i := range later.Events {
		event := &later.Events[i]
		if event.At += float64(byS); event.Order != nil {
			event.Order = new(*event.Order)
			event.Order.NotBefore += byS
			event.Order.NotAfter += byS
		}
	}
	return later
}
