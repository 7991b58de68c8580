// Lending plays workloads against the real ledgers and controllers, with no
// processes, disks or satellites, in a few seconds of one core each. It is for comparing
// policies: its fill and its share of orders that wait are close to a drill's.
//
//	go -C bench run ./lending crisis:1 random:7 mine.jsonl
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"

	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
)

var (
	why       = flag.Bool("why", false, "list what was refused that the reference served, and which orders took several trips")
	slow      = flag.Bool("slow", false, "list what the orders waited for that took over 170 ms")
	nextSix   = flag.Bool("next-six", false, "among regions, keep the default witnesses instead of naming the nearest")
	regions   = flag.Bool("regions", false, "put four nations in seven 24 ms apart, two at 96 ms from those, and one at 280")
	ends      = flag.Float64("ends", 0, "send no order after this mission second")
	computing = flag.Bool("computing", false, "have each leader's commits and planning take the processor time that they take here")
	starved   = flag.Int("starved", -1, "have this nation's commits take half a second, and leave its own orders out of the waits")
	profile   = flag.String("cpuprofile", "", "write a profile to this file")
	shares    = flag.String("shares", "", "give the nations these shares, such as 1,1,2,2,3,5,8")
)

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("give workload files, or built-in workloads as NAME:SEED. The name `wide` is a small crisis among 32 nations, `world-tenth` is ten minutes of `world` with a tenth of its fleet and orders, and raids.go has `blanket`, `raid` and their kin")
	}
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	for _, name := range flag.Args() {
		w := load(name)
		if *ends > 0 {
			w.Events = slices.DeleteFunc(w.Events, func(e workload.Event) bool { return e.At > *ends })
			w.Header.Ends = min(w.Header.Ends, *ends+10*w.Header.Speed)
		}
		if *regions {
			w.Header.Regions, w.Header.RegionRTTMs = nil, [][]float64{{24, 96, 280}, {96, 24, 200}, {280, 200, 24}}
			for nation := range w.Header.Nations {
				w.Header.Regions = append(w.Header.Regions, []int{0, 1, 0, 2, 0, 1, 0}[nation%7])
			}
		}
		if *shares != "" {
			must(0, json.Unmarshal([]byte("["+*shares+"]"), &w.Header.Shares))
		}
		a := newAccord(w.Header)
		a.play(w)
		if kind, _, _ := strings.Cut(name, ":"); raids[kind] != nil {
			fmt.Println(name, a.grantsByGroup())
			continue
		}
		plan := must(reference.Schedule(a.charter, w, reference.Pooled))
		fmt.Println(name, a.summary(plan))
		if *slow {
			a.listSlow()
		}
		if *why {
			a.explain(plan)
		}
	}
}

func load(source string) *workload.Workload {
	name, number, builtin := strings.Cut(source, ":")
	if !builtin {
		return must(workload.ReadFile(source))
	}
	seed := must(strconv.ParseUint(number, 10, 64))
	if write := raids[name]; write != nil {
		return drawRaid(write, seed)
	}
	if name == "world-tenth" {
		w := must(workload.World{Scale: workload.Scale{Nations: 36, Satellites: 500, Stations: 50, PerHour: 100_000, Ends: 600}, Speed: 1}.Generate(seed))
		// Few live orders reach so far, and to book the rest of the history would take minutes.
		w.Events = slices.DeleteFunc(w.Events, func(e workload.Event) bool { return e.At < 0 && e.Order != nil && e.Order.NotBefore > 6*hourS })
		return w
	}
	if name == "wide" {
		return must(workload.Scale{Nations: 32, Satellites: 100, Stations: 64, PerHour: 20_000, Ends: 6 * 3600}.Generate(seed))
	}
	return must(workload.Generate(name, seed))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
