package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	partners := atDesk(&cobra.Command{Use: "partners", Short: "Show who is reachable, and how fresh our view of each is"},
		func(ctx context.Context, d *desk, _ []string) error {
			status, err := d.accord(ctx)
			if err != nil {
				return err
			}
			return d.showPartners(status.Partners)
		})
	partners.AddCommand(partnerOrdersCommand())
	root.AddCommand(partners, atDesk(&cobra.Command{Use: "status", Short: "Show the whole picture, as this nation sees it"}, showStatus))
}

func showStatus(ctx context.Context, d *desk, _ []string) error {
	status, err := d.accord(ctx)
	if err != nil {
		return err
	}
	if d.asJSON {
		return d.printJSON(status)
	}
	names, err := d.nationNames(ctx)
	if err != nil {
		return err
	}
	for _, warning := range statusWarnings(status) {
		fmt.Fprintf(d.out, "%s\n\n", printable(warning))
	}
	raft := status.Raft
	leader := fmt.Sprintf("replica %d leads", raft.Leader)
	if raft.Leader < 0 {
		leader = "none leads"
	}
	s := d.sheet()
	s.row("nation", fmt.Sprintf("%s (%d)", status.Name, status.Nation))
	s.row("mission time", fmt.Sprintf("%s%s, at %g times real speed", showTime(status.MissionTime), wordIf(status.TimeUnknown, " by this machine's clock alone"), status.Speed))
	s.row("replicas", fmt.Sprintf("%d; %s in term %d; replica %d answered, having applied %d of %d",
		raft.Replicas, leader, raft.Term, raft.Replica, raft.Applied, raft.Committed))
	if raft.Pair != nil {
		s.row("paired", fmt.Sprintf("replicas %v go on alone. Any of them may restart, but none may stay down", raft.Pair))
	}
	for _, row := range recoveryRows(status) {
		s.row(row[0], row[1])
	}
	s.row("orders granted", status.Feeds.Orders)
	s.row("asks sent", fmt.Sprint(status.AsksSent, " by this replica, since it started"))
	for _, row := range d.fleetRows(ctx, status, names) {
		s.row(row[0], row[1])
	}
	for _, incident := range status.Incidents {
		s.row("incident", fmt.Sprintf("%s, %d times %s: %s", names[incident.Nation], incident.Count, incident.Kind, incident.Detail))
	}
	if err := s.Flush(); err != nil || len(status.Partners) == 0 {
		return err
	}
	fmt.Fprintln(d.out)
	return d.showPartners(status.Partners)
}

func statusWarnings(status *client.Status) (warnings []string) {
	if !status.Ready {
		warnings = append(warnings, "NOT READY: "+status.Waiting)
	}
	if status.Halted != "" {
		warnings = append(warnings, "HALTED: "+status.Halted)
	}
	if down := status.Raft.Down; len(down) > 0 {
		warnings = append(warnings, fmt.Sprintf("REPLICA DOWN: number %s.%s See A dead replica in the runbook.", showNumbers(down, ""),
			wordIf(len(down) == status.Raft.Replicas/2, " One more failure stops the nation.")))
	}
	if len(status.StationsDown) > 0 {
		warnings = append(warnings, fmt.Sprintf(`STATION DOWN: number %s. Orders go up only through the others. See "boreal stations".`, showNumbers(status.StationsDown, "")))
	}
	if len(status.SilentSatellites) > 0 {
		warnings = append(warnings, fmt.Sprintf(`SATELLITE SILENT: number %s. Orders there run only if it comes back. See "boreal satellites".`, showNumbers(status.SilentSatellites, "")))
	}
	if status.StaleOrbits > 0 {
		warnings = append(warnings, fmt.Sprintf(`STALE ORBITS: the elements of %d of the satellites are over three days old, so images and contacts may miss. See "boreal orbits".`, status.StaleOrbits))
	}
	if status.ClockLeadS != 0 {
		warnings = append(warnings, fmt.Sprintf("CLOCK: this machine's is off the nation's time by %+d s. See Wrong clocks in the runbook.", status.ClockLeadS))
	}
	if status.KeyMissingOn > 0 {
		warnings = append(warnings, fmt.Sprintf("NO KEY on %d satellites: orders there are refused until the mandate's private key is in every replica's --mandate-keys folder.", status.KeyMissingOn))
	}
	if status.TooFewWitnesses && status.PendingDeeds > 0 {
		warnings = append(warnings, fmt.Sprintf("TOO FEW WITNESSES: %d deeds are debited, and stay in transit until more partners are reachable.", status.PendingDeeds))
	}
	if life := status.Life; !life.UnclearedUntil.IsZero() {
		warnings = append(warnings, fmt.Sprintf("UNCLEARED: no window before %s can be granted. Too many witnesses have lost their records of what this nation gave away: nation %s. See A new life in the runbook.",
			showTime(life.UnclearedUntil), showNumbers(life.LostWitnesses, "")))
	}
	if status.RevokedOn > 0 {
		warnings = append(warnings, fmt.Sprintf(`REVOKED on %d satellites: orders there are refused until the partners grant a new mandate. See "boreal mandates".`, status.RevokedOn))
	}
	alone := len(status.Partners) > 0
	for _, partner := range status.Partners {
		alone = alone && partner.Link == "none"
	}
	if alone {
		granting := status.Ready && status.Halted == "" && status.KeyMissingOn == 0 && status.RevokedOn == 0 && status.StationsReached > 0
		warnings = append(warnings, "CUT OFF: no partner is reachable."+
			wordIf(granting, " Orders within our own quota are still granted, and go up through our own stations."))
	}
	return warnings
}

func (d *desk) showPartners(partners []client.Partner) error {
	return showRows(d, "NATION|PARTNER|LINK|VIEW IS OLD BY|ORDERS SEEN", func(p client.Partner) []any {
		age := wordIf(p.AgeMs >= 0, (time.Duration(p.AgeMs) * time.Millisecond).Round(100*time.Millisecond).String())
		return []any{p.Nation, p.Name, p.Link, age, p.Feeds.Orders}
	}, partners...)
}

func partnerOrdersCommand() *cobra.Command {
	var (
		satellite optionalNumber
		span      spanFlags
		limit     rowLimit
	)
	cmd := &cobra.Command{Use: "orders", Short: "List partners' orders, which never show their targets"}
	partner := cmd.Flags().String("of", "", "only this `partner`'s")
	cmd.Flags().Var(&satellite, "satellite", "only on this satellite")
	states := stateFlag(cmd)
	span.addTo(cmd)
	limit.addTo(cmd)
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) (err error) {
		filter := client.ClaimFilter{Satellite: satellite.value, States: states(), Paging: limit.paging()}
		if filter.Nation, err = d.findNation(ctx, *partner); err != nil {
			return err
		}
		if filter.From, filter.To, err = d.span(ctx, span); err != nil {
			return err
		}
		names, err := d.nationNames(ctx)
		if err != nil {
			return err
		}
		doubts := map[string]bool{}
		claims := client.All(filter.Paging, func(paging client.Paging) (client.Page[client.Claim], error) {
			filter.Paging = paging
			page, err := d.Claims(ctx, filter)
			for _, nation := range page.Unheard {
				doubts[fmt.Sprintf("%s is not heard, and may have newer orders.", printable(names[nation]))] = true
			}
			for _, p := range page.Partial {
				doubts[fmt.Sprintf("%s may have more orders before %s.", printable(names[p.Nation]), showTime(p.WholeFrom))] = true
			}
			return page.Page, err
		})
		err = showList(d, "PARTNER|SERIAL|SATELLITE|START|SECONDS|JOULES|MB|RAN|STATE", func(c client.Claim) []any {
			return []any{names[c.Nation], c.Serial, c.Satellite, showTime(c.Start), c.DurationS, c.EnergyJ, c.StorageMB, c.Ran, describeState(client.Order{State: c.State, Reason: c.Reason})}
		}, limit, claims)
		for _, doubt := range slices.Sorted(maps.Keys(doubts)) {
			fmt.Fprintln(os.Stderr, doubt)
		}
		return err
	})
}
