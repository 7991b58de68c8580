package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() { root.AddCommand(lendCommand(), deedsCommand(), policyCommand()) }

func lendCommand() *cobra.Command {
	var gift client.Gift
	cmd := &cobra.Command{
		Use:     "lend --to PARTNER --satellite N --hour TIME",
		Short:   "Give a partner some of one hour's quota, by hand",
		Long:    "Give a partner some of one hour's quota, by hand. It comes back only if the partner gives it back.\n\n" + timeHelp,
		Example: "  boreal lend --to 2 --satellite 17 --hour 3h --seconds 40 --energy 8000 --storage 4000",
	}
	cmd.Flags().StringVar(&gift.ID, "id", "", "the gift's name; it is given once, and the same gift for the same hour is a retry (default random)")
	to := cmd.Flags().String("to", "", "the `partner`, by name or number")
	hour := cmd.Flags().String("hour", "", "any `time` in the hour")
	cmd.Flags().IntVar(&gift.Satellite, "satellite", 0, "the satellite")
	cmd.Flags().Int64Var(&gift.Seconds, "seconds", 0, "how many of the hour's free seconds")
	cmd.Flags().Int64Var(&gift.EnergyJ, "energy", 0, "how many `joules`")
	cmd.Flags().Int64Var(&gift.StorageMB, "storage", 0, "how many `megabytes`")
	needFlags(cmd, "to", "satellite", "hour")
	cmd.MarkFlagsOneRequired("seconds", "energy", "storage")
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) (err error) {
		if gift.Receiver, err = d.needNation(ctx, *to); err != nil {
			return err
		}
		if gift.Hour, err = d.when(ctx, *hour); err != nil {
			return err
		}
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		gift.ID = cmp.Or(gift.ID, freshID())
		d.findReplica(ctx)
		deed, err := d.Give(ctx, gift)
		if err != nil && client.CodeOf(err) == "" {
			return fmt.Errorf("%w; it may have been given, so retry with --id %s --hour %s", err, gift.ID, gift.Hour.Format(time.RFC3339))
		} else if client.CodeOf(err) == client.CodeIDReused {
			// A time such as 3h moves with the clock, so the very same command can come here.
			return fmt.Errorf(`the gift %s has been given already, for another hour than that of %s or with other contents: see "boreal deeds". A new id would give again`,
				gift.ID, showTime(gift.Hour))
		} else if err != nil {
			return err
		}
		return showRows(d, deedColumns, deedCells(names), deed)
	})
}

const deedColumns = "GIVER|NUMBER|RECEIVER|SATELLITE|HOUR|SECONDS|JOULES|MB|STANDING"

func deedCells(names []string) func(client.Deed) []any {
	return func(deed client.Deed) []any {
		standing := cmp.Or(wordIf(deed.Pending, "pending"), wordIf(deed.InTransit, "in transit"), "arrived")
		return []any{names[deed.Giver], deed.Number, names[deed.Receiver], deed.Satellite, showTime(deed.Hour),
			deed.Seconds, deed.EnergyJ, deed.StorageMB, standing}
	}
}

func deedsCommand() *cobra.Command {
	var (
		filter    client.DeedFilter
		satellite optionalNumber
		span      spanFlags
		limit     rowLimit
	)
	cmd := &cobra.Command{Use: "deeds", Short: "List who has lent what to whom"}
	giver := cmd.Flags().String("giver", "", "only from this `nation`")
	receiver := cmd.Flags().String("receiver", "", "only to this `nation`")
	cmd.Flags().Var(&satellite, "satellite", "only on this satellite")
	cmd.Flags().BoolVar(&filter.InTransit, "in-transit", false, "only those that have not arrived yet")
	between := cmd.Flags().StringSlice("between", nil, "only between these two `nations`, either way")
	span.addTo(cmd)
	limit.addTo(cmd)
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) (err error) {
		filter.Satellite, filter.Paging = satellite.value, limit.paging()
		if filter.From, filter.To, err = d.span(ctx, span); err != nil {
			return err
		}
		if filter.Between, err = d.findPair(ctx, *between); err != nil {
			return err
		}
		if filter.Giver, err = d.findNation(ctx, *giver); err != nil {
			return err
		}
		if filter.Receiver, err = d.findNation(ctx, *receiver); err != nil {
			return err
		}
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		return showList(d, deedColumns, deedCells(names), limit, notingIncomplete(filter.Paging, func(paging client.Paging) (client.Page[client.Deed], error) {
			filter.Paging = paging
			return d.Deeds(ctx, filter)
		}))
	})
}

func (d *desk) findPair(ctx context.Context, names []string) (*[2]int, error) {
	if names == nil {
		return nil, nil
	}
	if len(names) != 2 {
		return nil, errors.New("--between takes two nations, with a comma between them")
	}
	first, firstErr := d.needNation(ctx, names[0])
	second, secondErr := d.needNation(ctx, names[1])
	return &[2]int{first, second}, cmp.Or(firstErr, secondErr)
}

func policyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "policy",
		Short:   "Show the nation's policy, or change the parts that are given",
		Example: "  boreal policy --reserve 40 --bar-partners 3 --bar-satellites 0-11\n  boreal policy --bar-partners ''",
	}
	flags := cmd.Flags()
	reserve := flags.Int("reserve", 0, "the `percent` of our charter share that we never lend")
	partners := flags.StringSlice("bar-partners", nil, "lend nothing to these `partners`")
	satellites := flags.String("bar-satellites", "", "lend nothing on these satellites, as a `list` such as 0-11,40")
	retention := flags.Duration("retention", 0, "keep ended orders and deeds for this long")
	acknowledge := flags.String("acknowledge", "", "now or in_turn, for orders that don't say")
	offerWords(cmd, "acknowledge", "now", "in_turn")
	// change sends the policy back with its revision, so that it undoes nobody else's change.
	change := func(ctx context.Context, d *desk) (client.Policy, error) {
		var fields []string
		for flag, field := range map[string]string{"reserve": "reserve_percent", "bar-partners": "barred_partners", "bar-satellites": "barred_satellites", "retention": "retention_s", "acknowledge": "acknowledge"} {
			if flags.Changed(flag) {
				fields = append(fields, field)
			}
		}
		slices.Sort(fields) // a repeat under one write id must be the same request
		policy, err := d.Policy(ctx)
		if err != nil || len(fields) == 0 {
			return policy, err
		}
		if flags.Changed("reserve") {
			policy.ReservePercent = *reserve
		}
		if flags.Changed("bar-partners") {
			policy.BarredPartners = make([]int, len(*partners))
			for i, name := range *partners {
				if policy.BarredPartners[i], err = d.needNation(ctx, name); err != nil {
					return policy, err
				}
			}
		}
		if flags.Changed("bar-satellites") {
			if policy.BarredSatellites, err = parseNumberList(*satellites); err != nil {
				return policy, err
			}
		}
		policy.RetentionS, policy.Acknowledge = int64(*retention/time.Second), client.Acknowledge(*acknowledge)
		return d.SetPolicyFields(ctx, policy, fields...)
	}
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		policy, err := change(ctx, d)
		for client.CodeOf(err) == client.CodeConflict {
			policy, err = change(client.WithWriteID(ctx, ""), d) // a refused write stays so
		}
		if err != nil {
			return err
		}
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		return showRows(d, "RESERVE|BARRED PARTNERS|BARRED SATELLITES|RETENTION|ACKNOWLEDGE", func(p client.Policy) []any {
			return []any{fmt.Sprintf("%d%%", p.ReservePercent), showNations(p.BarredPartners, names), showNumbers(p.BarredSatellites, ""),
				time.Duration(p.RetentionS) * time.Second, p.Acknowledge}
		}, policy)
	})
}

// parseNumberList undoes showNumbers.
func parseNumberList(text string) (numbers []int, err error) {
	if text == "" {
		return nil, nil
	}
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRun := strings.Cut(part, "-")
		if !isRun {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 16)
		last, lastErr := strconv.ParseUint(lastText, 10, 16)
		if firstErr != nil || lastErr != nil || last < first {
			return nil, fmt.Errorf("%q is not a list of numbers: write one such as 0-11,40", text)
		}
		for n := first; n <= last; n++ {
			numbers = append(numbers, int(n))
		}
	}
	return numbers, nil
}
