package breakdown

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/lab/record"
)

// Machines has what each machine did in one stretch of the run.
type Machines struct {
	Stretch string `json:"stretch"`
	// Ranked has the Accord's machines, from the one whose cores were idle most to the one whose cores were idle least.
	Ranked     []Machine `json:"ranked"`
	Unmeasured []string  `json:"unmeasured,omitempty"`
	Drill      *Machine  `json:"drill,omitempty"` // if it had a machine of its own
}

// A Machine's first five percentages are of its cores' time, and add up to 100.
type Machine struct {
	Name      string  `json:"name"`
	Cores     float64 `json:"cores"`
	Computing float64 `json:"computing_percent"`
	Kernel    float64 `json:"kernel_percent"`
	Disk      float64 `json:"disk_percent"`
	Stolen    float64 `json:"stolen_percent"`
	Idle      float64 `json:"idle_percent"`

	// These are of the wall time, in which some thread of the whole machine was waiting.
	CoreWait *float64 `json:"waiting_for_a_core_percent"`
	DiskWait *float64 `json:"waiting_for_a_disk_percent"`

	SentMbitS *float64 `json:"sent_mbit_s"` // to other machines
	// Busiest is the nation whose replicas computed most there.
	Busiest *int `json:"busiest_nation"`
}

func rankMachines(machines []record.Machine, s stretches) (ranks []Machines) {
	for _, stretch := range stretchNames {
		ranked := Machines{Stretch: stretch}
		for _, m := range machines {
			uses := those(m.Uses, func(u record.Use) bool { return stretch == wholeRun || s.at((u.From+u.To)/2) == stretch })
			switch machine := sumUpMachine(m.Name, uses); {
			case m.DrillOnly:
				ranked.Drill = machine
			case machine == nil:
				ranked.Unmeasured = append(ranked.Unmeasured, m.Name)
			default:
				ranked.Ranked = append(ranked.Ranked, *machine)
			}
		}
		slices.SortStableFunc(ranked.Ranked, func(a, b Machine) int { return cmp.Compare(b.Idle, a.Idle) })
		if stretch == wholeRun || ranked.Ranked != nil || ranked.Drill != nil {
			ranks = append(ranks, ranked)
		}
	}
	return ranks
}

// sumUpMachine returns nil if the machine's cores were not measured.
func sumUpMachine(name string, uses []record.Use) *Machine {
	rate := func(scale float64, figure func(record.Use) *float64) *float64 {
		var sum, overS float64
		for _, u := range uses {
			if value := figure(u); value != nil {
				sum, overS = sum+*value, overS+(u.To-u.From).Seconds()
			}
		}
		if overS <= 0 {
			return nil
		}
		return new(round(scale * sum / overS))
	}
	var sum record.CoreTime
	var overS float64
	computed := map[int]float64{}
	for _, u := range uses {
		if c := u.Cores; c != nil {
			overS += (u.To - u.From).Seconds()
			sum = record.CoreTime{
				UserS: sum.UserS + c.UserS, KernelS: sum.KernelS + c.KernelS, DiskS: sum.DiskS + c.DiskS, StolenS: sum.StolenS + c.StolenS, IdleS: sum.IdleS + c.IdleS,
			}
		}
		for _, replica := range u.Replicas {
			computed[replica.Nation] += replica.UserS + replica.KernelS
		}
	}
	allS := sum.UserS + sum.KernelS + sum.DiskS + sum.StolenS + sum.IdleS
	if allS <= 0 || overS <= 0 {
		return nil
	}
	percent := func(s float64) float64 { return round(100 * s / allS) }
	m := &Machine{
		Name: name, Cores: round(allS / overS),
		Computing: percent(sum.UserS), Kernel: percent(sum.KernelS), Disk: percent(sum.DiskS), Stolen: percent(sum.StolenS), Idle: percent(sum.IdleS),
		CoreWait:  rate(100, func(u record.Use) *float64 { return u.CoreWaitS }),
		DiskWait:  rate(100, func(u record.Use) *float64 { return u.DiskWaitS }),
		SentMbitS: rate(8e-6, func(u record.Use) *float64 { return u.SentBytes }),
	}
	if nation, found := largest(computed); found {
		m.Busiest = &nation
	}
	return m
}
