package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() { root.AddCommand(balanceCommand()) }

// longestSum is how long a replica may take over a balance.
const longestSum = 30 * time.Second

func balanceCommand() *cobra.Command {
	var (
		span      spanFlags
		satellite optionalNumber
	)
	cmd := &cobra.Command{
		Use:     "balance",
		Short:   "Show each nation's share, use and net loans, and who owes whom",
		Example: "  boreal balance\n  boreal balance --from 2027-01-01 --until 2027-01-08 --satellite 17 --deeds",
	}
	span.addTo(cmd)
	cmd.Long += "\n\nThe span is in whole hours: by default the last 24, and all that can be booked ahead."
	cmd.Flags().Var(&satellite, "satellite", "only on this satellite")
	withDeeds := cmd.Flags().Bool("deeds", false, "also list the deeds behind it")
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) (err error) {
		query := client.BalanceQuery{Satellite: satellite.value}
		if query.From, query.To, err = d.span(ctx, span); err != nil {
			return err
		}
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("timeout") {
			d.patience.Reset(longestSum)
		}
		balance, err := d.Balance(ctx, query)
		if err == nil {
			err = d.showBalance(balance, names)
		}
		if err != nil || !*withDeeds {
			return err
		}
		d.patience.Reset(d.timeout)
		fmt.Fprint(d.out, wordIf(!d.asJSON, "\n"))
		behind := client.DeedFilter{From: balance.From, To: balance.To, Satellite: balance.Satellite}
		return showList(d, deedColumns, deedCells(names), 0, client.EvenIfIncomplete(d.AllDeeds(ctx, behind))) // the balance has said so
	})
}

func (d *desk) showBalance(b client.Balance, names []string) error {
	if d.asJSON {
		return d.printJSON(b)
	}
	subject := "The fleet"
	if b.Satellite != nil {
		subject = fmt.Sprint("Satellite ", *b.Satellite)
	}
	fmt.Fprintf(d.out, "%s, from %s until %s\n", subject, showTime(b.From), showTime(b.To))
	for _, gap := range balanceGaps(b, names) {
		fmt.Fprintln(d.out, printable(gap))
	}
	s := d.sheet()
	s.head("\nNATION|OF|SHARE|USED|USED %|BORROWED|LENT|NET|GIFTS")
	for _, a := range b.Nations {
		row := func(name, unit string, of func(client.Amounts) int64) {
			percent := wordIf(of(a.Share) > 0, fmt.Sprintf("%.1f", 100*float64(of(a.Used))/float64(of(a.Share))))
			s.row(name, unit, of(a.Share), of(a.Used), percent, of(a.Borrowed), of(a.Lent), of(a.Net), of(a.Gifts))
		}
		row(names[a.Nation], "seconds", func(all client.Amounts) int64 { return all.Seconds })
		row(" ", "joules", func(all client.Amounts) int64 { return all.EnergyJ })
		row(" ", "MB", func(all client.Amounts) int64 { return all.StorageMB })
	}
	if len(b.Debts) == 0 {
		fmt.Fprintln(s, "\nNo loan is out for these hours.")
	} else {
		s.head("\nNATION|OWES|SECONDS|JOULES|MB|DEEDS")
	}
	for _, debt := range b.Debts {
		s.row(names[debt.Debtor], names[debt.Creditor], debt.Seconds, debt.EnergyJ, debt.StorageMB, debt.Deeds)
	}
	return s.Flush()
}

// balanceGaps says what the nation can't know.
func balanceGaps(b client.Balance, names []string) (gaps []string) {
	if b.Incomplete != "" {
		gaps = append(gaps, "The sums may be incomplete: "+b.Incomplete+".")
	}
	if !b.KeptFrom.IsZero() {
		gaps = append(gaps, "Earlier hours are past the retention, and are left out.")
	}
	if b.AddedSatellites > 0 {
		gaps = append(gaps, fmt.Sprintf("Shares count added satellites (%d) for the whole span.", b.AddedSatellites))
	}
	var unheard []int
	for _, a := range b.Nations {
		if a.Unheard {
			unheard = append(unheard, a.Nation)
		}
		if !a.WholeFrom.IsZero() {
			gaps = append(gaps, fmt.Sprintf("Some of %s's records before %s may be missing.", names[a.Nation], showTime(a.WholeFrom)))
		}
	}
	if unheard != nil {
		gaps = append(gaps, fmt.Sprintf("OUT OF REACH: %s. Their newest orders and deeds may be missing.", showNations(unheard, names)))
	}
	return gaps
}
