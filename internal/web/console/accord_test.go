package console_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
)

func TestALoanThatCameBackIsNoSecondLoan(t *testing.T) {
	b, accord := signedInTo(t, up)
	for giver, seconds := range []int64{10, 4} {
		gift := client.Gift{ID: "gift", Receiver: 1 - giver, Hour: accord.Charter.Start.AddDate(0, 0, 2), Seconds: seconds}
		_, err := launchtest.Client(t, accord, giver).Give(t.Context(), gift)
		check(t, err)
	}
	b.eval(t, "location.hash = 'accord'")
	b.see(t, ".lending .readout", "2 deeds")
	b.expect(t, "[...document.querySelectorAll('.loan')].map(cell => cell.textContent)", "6 s")
	b.expect(t, "trouble", "")
}

func TestAnOpenMotionRaisesAnAlarmUntilItHasCarried(t *testing.T) {
	b, accord := signedInTo(t, up)
	_, err := launchtest.Client(t, accord, 1).Propose(t.Context(), client.Proposal{Kind: client.Revoke, Nation: 2, Reason: "stolen"})
	check(t, err)
	b.see(t, ".alarm", "A motion to revoke Corvany’s mandate 1 on every satellite has 1 of the 2 votes that it needs, without ours.")
	b.press(t, ".alarm a[href='#accord']", kb.Enter)
	b.press(t, ".votes article button", kb.Enter)
	b.see(t, "body:not(:has([data-key='Open motion'])) .votes article", "carried")
	b.expect(t, "trouble", "")
}

func TestAVoteOnTheFleetRaisesAnAlarmUntilItHasCarried(t *testing.T) {
	b, accord := signedInTo(t, up)
	_, err := launchtest.Client(t, accord, 1).ProposeFleetChange(t.Context(), client.FleetProposal{Retire: []int{3}, Reason: "worn out"})
	check(t, err)
	b.see(t, ".alarm", "A proposal to retire")
	b.see(t, ".alarm", "has 1 of the 2 votes that it needs, without ours.")
	b.press(t, ".alarm a[href='#fleet']", kb.Enter)
	b.press(t, ".members td button", kb.Enter)
	b.see(t, "body:not(:has([data-key='Vote on the fleet'])) .members", "carried")
	b.expect(t, "trouble", "")
}
