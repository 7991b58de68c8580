package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"accord.example/boreal/client"
)

// Readiness is what a replica says of itself.
type Readiness struct {
	Ready   bool   `json:"ready"`
	Leader  bool   `json:"leader"`
	Waiting string `json:"waiting,omitempty"` // why it isn't ready
}

// patience is how long a start may go on with no further replica getting ready.
const patience = 2 * time.Minute

// checkOutTakes is ample for one nation's check-out of one satellite, on one core that also carries the Accord's heartbeats.
// No replica is ready before most of those are done, and the worldwide Accord has 180,000.
const checkOutTakes = 50 * time.Millisecond

// asker keeps no connections, so that it can't be left holding one to a dead
// process, and ignores any proxy in the environment.
var asker = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}

// Readiness asks each of a nation's replicas how it stands.
func (a *Accord) Readiness(ctx context.Context, nation int) []Readiness {
	urls := a.APIs(nation)
	answers := make([]Readiness, len(urls))
	var asking sync.WaitGroup
	for replica, url := range urls {
		switch status := a.hosts[Replica(nation, replica).Identity()].status(); {
		case status.PID == 0:
			answers[replica].Waiting = "down"
		case status.Paused:
			answers[replica].Waiting = "paused"
		default:
			asking.Go(func() { answers[replica] = ask(ctx, url) })
		}
	}
	asking.Wait()
	return answers
}

func ask(ctx context.Context, url string) (answer Readiness) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return Readiness{Waiting: err.Error()}
	}
	response, err := asker.Do(request)
	if err != nil {
		return Readiness{Waiting: "no answer"}
	}
	defer response.Body.Close()
	if err := json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&answer); err != nil {
		return Readiness{Waiting: "answered " + response.Status}
	}
	return answer
}

func (a *Accord) awaitReady(ctx context.Context) error {
	total, done := len(a.Charter.Nations)*len(a.Charter.Nations[0].Replicas), 0
	checkingOut := checkOutTakes * time.Duration(len(a.Charter.Nations)*len(a.Charter.Satellites)/a.cores())
	for nation := range a.Charter.Nations {
		for replica, url := range a.APIs(nation) {
			a.config.OnProgress(Progress{"replicas ready", done, total})
			var answer Readiness
			bounded, cancel := context.WithTimeout(ctx, patience+checkingOut)
			err := poll(bounded, func() bool {
				answer = ask(ctx, url)
				return answer.Ready
			})
			cancel()
			if errors.Is(err, context.DeadlineExceeded) {
				p := a.hosts[Replica(nation, replica).Identity()]
				return fmt.Errorf("%v is still not ready (%s); see %s", p.id(), answer.Waiting, p.logPath)
			}
			if err != nil {
				return err
			}
			done++
		}
	}
	a.config.OnProgress(Progress{"replicas ready", done, total})
	return context.Cause(ctx)
}

// ErrNoLeader means that no running replica of a nation would say that it leads.
var ErrNoLeader = errors.New("no replica leads")

// LeaderOf returns which replica leads a nation. It waits out an election, but
// not a nation that has too few replicas running to hold one.
func (a *Accord) LeaderOf(ctx context.Context, nation int) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	leader := -1
	_ = poll(ctx, func() bool {
		answers, running := a.Readiness(ctx, nation), 0
		for replica, answer := range answers {
			if answer.Leader && (leader < 0 || answer.Ready) {
				leader = replica
			}
			if status := a.hosts[Replica(nation, replica).Identity()].status(); status.PID != 0 && !status.Paused {
				running++
			}
		}
		return leader >= 0 || running <= len(answers)/2
	})
	if leader < 0 {
		return 0, fmt.Errorf("nation %d: %w", nation, ErrNoLeader)
	}
	return leader, nil
}

// chooseCentres carries out Config.CentreAlone.
func chooseCentres(ctx context.Context, a *Accord) error {
	for nation := 0; a.config.CentreAlone && !a.Resumed && nation < len(a.Charter.Nations); nation++ {
		desk, err := client.New(client.Config{Endpoints: a.APIs(nation), Token: a.Token(nation)})
		if err == nil {
			_, err = desk.ChooseWhoGoesAlone(ctx, client.AloneCentre)
		}
		if err != nil {
			return fmt.Errorf("choosing who goes on alone in %s: %w", a.Charter.Nations[nation].Name, err)
		}
	}
	return nil
}
