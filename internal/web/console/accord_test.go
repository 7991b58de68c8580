package console_test

import (
	"testing"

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
