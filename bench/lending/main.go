// Lending plays a workload against the real ledgers and controllers, with no
// processes, disks or satellites, in a few seconds of one core. It is for comparing
// policies: its fill and its share of orders that wait are close to a drill's.
//
//	go -C bench run ./lending crisis 1
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"

	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("give a built-in workload, or `wide` for a small crisis among 32 nations, and a seed")
	}
	w := generate(os.Args[1], must(strconv.ParseUint(os.Args[2], 10, 64)))
	a := newAccord(w.Header)
	a.play(w)

	fill := must(reference.Schedule(a.charter, w, reference.Pooled)).Score(a.outcomes).Fill
	fmt.Printf("%s %s: fill %.1f, hot %.1f, worst nation %.1f; %d asks, %d deeds; waited:",
		os.Args[1], os.Args[2], 100*fill.Overall, 100*fill.Hot, 100*fill.WorstNation, len(a.asks), a.deeds)
	for _, class := range []string{"own", "borrowed", "refused"} {
		fmt.Printf(" %.2f%% of %s", 100*float64(a.waited[class])/float64(max(a.answered[class], 1)), class)
	}
	fmt.Println()
	for _, oneTicket := range []bool{false, true} {
		a.races.report(2*a.oneWayMs(), a.answered["borrowed"], oneTicket)
	}
}

func generate(name string, seed uint64) *workload.Workload {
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
