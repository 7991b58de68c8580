package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/drill"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/charter"
)

func init() { root.AddCommand(drillCommand()) }

type drillFlags struct {
	options           drill.Options
	seed              uint64
	ends, speed       float64
	score             []float64
	out, logs, faults string
	profile, charter  string
	asJSON, again     bool
	inService         bool
	keepers           int
	centreAlone       bool
	spread            spreadFlags
}

func drillCommand() *cobra.Command {
	var f drillFlags
	cmd := &cobra.Command{
		Use:   "drill FILE|NAME",
		Short: "Play a workload against an Accord, and audit every promise",
		Long: `Start a fresh Accord of real processes, play a workload through the public API,
break what the workload says to break, and audit the record. The exit code is 0
only if every promise held. "boreal workload --help" lists the built-in names.`,
		Example: `  boreal drill smoke
  boreal drill crisis --seed 7 --out crisis-7
  boreal drill mine.jsonl --ends 7200 --score 600,7200 --json
  boreal drill calm --profile profile.json --charter charter.yaml --out trial
  boreal drill --audit trial --logs collected-logs --faults outages.jsonl`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if f.again {
				return f.audit(cmd, args[0])
			}
			if f.faults != "" {
				return errors.New("--faults tells of what has happened, so it goes with --audit")
			}
			return f.play(cmd, args[0])
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.seed, "seed", 1, "the seed of a built-in workload")
	flags.Float64Var(&f.ends, "ends", 0, "stop at this mission second, whatever the workload says")
	flags.Float64SliceVar(&f.score, "score", nil, "score only orders sent in these mission seconds: `FROM,TO`")
	flags.Float64Var(&f.speed, "speed", 0, "run the mission clock this many times as fast as the wall clock")
	flags.BoolVar(&f.inService, "in-service", false, inServiceUsage)
	flags.IntVar(&f.keepers, "keepers", 0, keepersUsage+" (default the workload's)")
	flags.BoolVar(&f.centreAlone, "centre-alone", false, centreAloneUsage)
	flags.BoolVar(&f.asJSON, "json", false, "print only the report, as JSON")
	flags.StringVar(&f.out, "out", "", "keep the record, the page of plots and every process's output in `DIR`")
	flags.StringVar(&f.options.DataDir, "data", "", "put the Accord's disks under `DIR` while it runs (default: the temporary folder)")
	// drill.Options says what pinning gains, and why it is off.
	flags.IntVar(&f.options.PinCores, "pin", 0, "give each replica of the busiest nation `N` cores to itself (Linux only)")
	flags.StringVar(&f.profile, "profile", "", "drive the running Accord that this profile `FILE` leads to")
	flags.StringVar(&f.charter, "charter", "", "the charter `FILE` of the running Accord")
	flags.StringVar(&f.options.FaultCommand, "fault-command", "", "a shell `COMMAND` that breaks and mends the running Accord")
	flags.StringVar(&f.logs, "logs", "", "take the running Accord's satellite and station logs from under `DIR`")
	flags.StringVar(&f.faults, "faults", "", "with --audit, tell the auditor of the faults in `FILE`, which the drill did not inject")
	flags.BoolVar(&f.again, "audit", false, "play nothing: audit again the record in the folder that is given")
	f.spread.addTo(cmd)
	cmd.MarkFlagsMutuallyExclusive("hosts", "profile", "audit")
	cmd.MarkFlagsRequiredTogether("profile", "charter")
	cmd.MarkFlagsMutuallyExclusive("profile", "speed")
	cmd.MarkFlagsMutuallyExclusive("profile", "pin")
	cmd.MarkFlagsMutuallyExclusive("profile", "hosts", "centre-alone")
	for _, name := range []string{"seed", "ends", "score", "speed", "in-service", "keepers", "centre-alone", "out", "profile"} {
		cmd.MarkFlagsMutuallyExclusive("audit", name)
	}
	return cmd
}

// workload reads a file or makes a built-in, with the flags' overrides.
func (f *drillFlags) workload(cmd *cobra.Command, name string) (*workload.Workload, error) {
	var w *workload.Workload
	info, err := os.Stat(name)
	switch builtin := slices.Contains(workload.Names(), name); {
	case builtin && (err != nil || info.IsDir()):
		w, err = workload.Generate(name, f.seed)
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%q is neither a file nor a built-in workload (see \"boreal workload --help\")", name)
	default:
		w, err = workload.ReadFile(name)
	}
	if err != nil {
		return nil, err
	}
	if f.inService {
		w.Header.InService()
	}
	if cmd.Flags().Changed("keepers") {
		w.Header.Keepers = f.keepers
	}
	w.Header.CentreAlone = w.Header.CentreAlone || f.centreAlone
	if cmd.Flags().Changed("ends") {
		if w.Header.Ends = f.ends; !(f.ends > 0) || math.IsInf(f.ends, 0) {
			return nil, errors.New("--ends must be a number of seconds above 0")
		}
	}
	if cmd.Flags().Changed("speed") {
		if w.Header.Speed = f.speed; !(f.speed > 0 && f.speed <= clock.MaxSpeed) {
			return nil, fmt.Errorf("--speed must be above 0, and at most %d", clock.MaxSpeed)
		}
	}
	if cmd.Flags().Changed("score") {
		if w.Header.Score = f.score; len(f.score) != 2 || !(0 <= f.score[0] && f.score[0] <= f.score[1]) || math.IsInf(f.score[1], 0) {
			return nil, errors.New("--score must be FROM,TO in mission seconds, with FROM no later than TO")
		}
	}
	return w, nil
}

func (f *drillFlags) play(cmd *cobra.Command, name string) error {
	w, err := f.workload(cmd, name)
	if err != nil {
		return err
	}
	if f.options.Name = filepath.Base(name); !f.asJSON {
		f.options.Progress = os.Stderr
	}
	if f.out != "" {
		f.options.LogDir = filepath.Join(f.out, "logs")
		if err := os.MkdirAll(f.out, 0o755); err != nil {
			return err
		}
	}
	debug.SetGCPercent(400) // the record only grows, and collecting it delays orders
	stopProfile, err := profileCPU("drill")
	if err != nil {
		return err
	}
	result, err := f.run(cmd, w)
	stopProfile()
	if err != nil {
		return err
	}
	debug.SetGCPercent(100)
	if f.out != "" {
		if err := result.Save(f.out); err != nil {
			return err
		}
	}
	return f.report(cmd, result)
}

func (f *drillFlags) run(cmd *cobra.Command, w *workload.Workload) (*drill.Result, error) {
	if f.spread.Hosts != nil {
		spread, err := f.spread.read()
		if err != nil {
			return nil, err
		}
		return drill.Afar(cmd.Context(), w, spread, f.options)
	}
	if f.profile == "" {
		return drill.Fresh(cmd.Context(), w, f.options)
	}
	profile, err := client.LoadProfile(f.profile)
	if err != nil {
		return nil, err
	}
	c, err := charter.Load(f.charter)
	if err != nil {
		return nil, err
	}
	if f.out == "" && f.logs == "" {
		return nil, errors.New("the audit needs the satellites' logs: give --logs, or --out to add them afterwards")
	}
	result, err := drill.Running(cmd.Context(), w, c, profile, f.options)
	if err == nil && f.logs != "" {
		err = result.Record.ReadLogs(f.logs)
	}
	return result, err
}

func (f *drillFlags) audit(cmd *cobra.Command, dir string) error {
	result, err := drill.Load(dir)
	if err == nil && f.logs != "" {
		err = result.Record.ReadLogs(f.logs)
	}
	if err == nil && f.faults != "" {
		err = result.Record.ReadFaults(f.faults)
	}
	if err == nil && (f.logs != "" || f.faults != "") {
		err = result.Save(dir)
	}
	if err != nil {
		return err
	}
	f.out = dir
	return f.report(cmd, result)
}

func (f *drillFlags) report(cmd *cobra.Command, result *drill.Result) error {
	report, err := result.Judge()
	if err != nil {
		return err
	}
	if f.asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteText(cmd.OutOrStdout())
	}
	if err == nil && (f.out != "" || !f.asJSON) {
		err = f.leavePage(cmd, result, report)
	}
	if err == nil && report.Violations > 0 {
		err = fmt.Errorf("the drill found %d violations", report.Violations)
	} else if err == nil && report.Stalled() > 0 {
		err = errors.New("deadlines were missed while the host stalled this machine; play the drill on a quieter host")
	}
	return err
}

// leavePage saves the plots and the table of where the time went. Without --out they go to a temporary folder, and
// so does the record if there is something in it to look into.
func (f *drillFlags) leavePage(cmd *cobra.Command, result *drill.Result, report *drill.Report) (err error) {
	dir := f.out
	if dir == "" {
		if dir, err = os.MkdirTemp("", "boreal-drill-"); err == nil && report.Violations > 0 {
			err = result.Save(dir)
		}
		if err != nil {
			return err
		}
	}
	path := filepath.Join(dir, "report.html")
	if err := report.SavePage(path); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "time.md"), []byte(report.Time.Markdown()), 0o644); err != nil {
		return err
	}
	if !f.asJSON {
		cmd.Println("plots:", path)
	}
	return nil
}
