// Features times every feature of a desk, through the API, STAPI, the command line and the console. It needs Chromium, and a fresh Accord:
//
//	boreal up --speed 1 --satellites-per-process 20 --dir /tmp/accord
//	go -C bench run ./features -profile /tmp/accord/profile.json -orders 100000
//
// It books so many orders, and times the rest on top of them. Compare with -orders 100 to see what grows with the ledger.
// Each line has what came back, since a quick refusal is no quick grant. journal/timing-every-feature.md has the results.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/chromedp/chromedp"

	"accord.example/boreal/client"
)

const stepWithin = time.Minute

// A step is timed so many times over. It says what came back.
type step struct {
	name  string
	times int
	do    func(context.Context) (string, error)
}

type desk struct {
	*client.Client
	access           client.Access
	program, profile string
	random           *rand.Rand
	now              time.Time
	satellites       int
	tab              context.Context // of the console, once it is open
}

func main() {
	var d desk
	flag.StringVar(&d.program, "program", "boreal", "the command line to time")
	flag.StringVar(&d.profile, "profile", "", "the profile that boreal up wrote")
	orders := flag.Int("orders", 100, "how many to book")
	seed := flag.Uint64("seed", 1, "for ids, places and hours")
	only := flag.String("only", "", "a regular expression that picks steps by name")
	flag.Parse()
	d.random = rand.New(rand.NewPCG(*seed, 0))
	wanted, err := regexp.Compile(*only)
	if err == nil {
		err = d.open()
	}
	if err != nil {
		log.Fatal(err)
	}
	failed := false
	for _, s := range d.steps(*orders) {
		if wanted.MatchString(s.name) && !s.time() {
			failed = true
		}
	}
	if d.tab != nil {
		chromedp.Cancel(d.tab)
	}
	if failed {
		os.Exit(1)
	}
}

func (d *desk) open() error {
	profile, err := client.LoadProfile(d.profile)
	if err != nil {
		return err
	}
	d.access = profile.Nations[0]
	if d.Client, err = client.New(d.access.Config()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), stepWithin)
	defer cancel()
	status, err := d.Status(ctx)
	if err != nil {
		return err
	}
	fleet, err := d.Satellites(ctx)
	d.now, d.satellites = status.MissionTime.Truncate(time.Hour), len(fleet)
	return err
}

// time prints the median and the longest time, and what came back last.
func (s step) time() (ok bool) {
	ctx, cancel := context.WithTimeout(context.Background(), stepWithin)
	defer cancel()
	var took []float64
	var outcome string
	var err error
	for len(took) < s.times && err == nil {
		began := time.Now()
		outcome, err = s.do(ctx)
		took = append(took, time.Since(began).Seconds()*1000)
	}
	if err != nil {
		outcome = fmt.Sprintf("FAILED: %.300v", err)
	}
	slices.Sort(took)
	fmt.Printf("%-52.52s %9.1f %9.1f ms  %s\n", s.name, took[len(took)/2], took[len(took)-1], outcome)
	return err == nil
}

// request is a step of one plain HTTP request: a POST if it has a body.
func (d *desk) request(path string, body func() any) step {
	return step{"http " + path, 5, func(ctx context.Context) (string, error) {
		method, text := http.MethodGet, new(bytes.Buffer)
		if body != nil {
			method = http.MethodPost
			if err := json.NewEncoder(text).Encode(body()); err != nil {
				return "", err
			}
		}
		request, err := http.NewRequestWithContext(ctx, method, d.access.Endpoints[0]+path, text)
		if err != nil {
			return "", err
		}
		request.Header = http.Header{"Authorization": {"Bearer " + d.access.Token}, "Content-Type": {"application/json"}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if response.StatusCode >= http.StatusBadRequest {
			err = fmt.Errorf("%s", answer)
		}
		return fmt.Sprint(len(answer), " bytes"), err
	}}
}

// command is a step on the command line.
func (d *desk) command(times int, words string, input []byte) step {
	return step{"boreal " + words, times, func(ctx context.Context) (string, error) {
		var complaint bytes.Buffer
		cmd := exec.CommandContext(ctx, d.program, append(strings.Fields(words), "--profile", d.profile)...)
		cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaint
		output, err := cmd.Output()
		if err != nil && (len(output) == 0 || ctx.Err() != nil) { // a refusal has output
			return "", fmt.Errorf("%w: %s", err, &complaint)
		}
		return fmt.Sprintf("%d lines %.200s", bytes.Count(output, []byte("\n")), bytes.TrimSpace(complaint.Bytes())), nil
	}}
}
