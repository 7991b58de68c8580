package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/strict"
)

const timeHelp = `Times are mission time, in UTC: "now", an offset from now such as 90m or -2h,
a time of day such as 14:30 (the next one), or 2027-01-01T14:30:00Z.`

// parseWhen reads a time as timeHelp describes it.
func parseWhen(text string, now time.Time) (time.Time, error) {
	now = now.UTC().Truncate(time.Second)
	if text == "now" {
		return now, nil
	}
	if offset, err := time.ParseDuration(text); err == nil {
		return now.Add(offset).Truncate(time.Second), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", "2006-01-02T15:04Z07:00", time.DateOnly} {
		if t, err := time.Parse(layout, strict.PlainTime(text)); err == nil {
			if t.Truncate(time.Second).IsZero() { // which the client would take for a time that was left out
				return time.Time{}, fmt.Errorf("%q is before the mission; give another time, or leave the flag out", text)
			}
			return t.UTC(), nil
		}
	}
	if clock, ok := parseTimeOfDay(text); ok {
		t := time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), clock.Second(), 0, time.UTC)
		if t.Before(now) {
			t = t.AddDate(0, 0, 1)
		}
		return t, nil
	}
	return time.Time{}, fmt.Errorf("%q is not a time. %s", text, strings.ReplaceAll(timeHelp, "\n", " "))
}

func parseTimeOfDay(text string) (clock time.Time, ok bool) {
	for _, layout := range []string{time.TimeOnly, "15:04"} {
		if clock, err := time.Parse(layout, text); err == nil {
			return clock, true
		}
	}
	return time.Time{}, false
}

// when reads a time flag. One that was not given is the zero time.
func (d *desk) when(ctx context.Context, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	_, lacksDate := parseTimeOfDay(text)
	if lacksDate && d.writeID != "" {
		return time.Time{}, fmt.Errorf("%s may by now mean a later day than in the write that you repeat: give it with its date, as that write's error did", text)
	}
	status, err := d.timedAccord(ctx)
	if err != nil {
		return time.Time{}, err
	}
	t, err := parseWhen(text, status.MissionTime)
	if lacksDate {
		d.dated += fmt.Sprintf(" and %s for %s", t.Format(time.RFC3339), text)
	}
	return t, err
}

// timedAccord returns the status of a replica that knows the nation's time.
func (d *desk) timedAccord(ctx context.Context) (*client.Status, error) {
	for {
		status, err := d.accord(ctx)
		if err != nil || !status.TimeUnknown {
			return status, err
		}
		// Only such a replica says where the satellites are, so this leads the client to one.
		if _, err := d.Satellites(ctx); err != nil {
			return nil, err
		}
		d.status = nil
	}
}

// spanFlags are a pair of times.
type spanFlags struct{ from, to string }

func (s *spanFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.from, "from", "", "only from this `time`")
	cmd.Flags().StringVar(&s.to, "until", "", "only up to this `time`")
	cmd.Long = cmd.Short + ".\n\n" + timeHelp
}

func (d *desk) span(ctx context.Context, s spanFlags) (from, to time.Time, err error) {
	if from, err = d.when(ctx, s.from); err == nil {
		to, err = d.when(ctx, s.to)
	}
	return from, to, err
}

func showTime(t time.Time) string { return t.UTC().Format(time.DateTime) }

// showOffset says how far t is from now, such as "in 12m30s".
func showOffset(t, now time.Time) string {
	offset := t.Sub(now).Truncate(time.Second)
	if offset < 0 {
		return (-offset).String() + " ago"
	}
	return "in " + offset.String()
}
