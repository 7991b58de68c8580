package console_test

import (
	"context"
	"encoding/base64"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

func TestARecoveryShowsAsItGoes(t *testing.T) {
	b := openTab(t)
	accord := up(t)
	public, key := charter.NewKey()
	check(t, accord.Recover(t.Context(), 0, launch.Recovery{Key: key}))
	launchtest.Await(t, time.Minute, func(ctx context.Context) (err error) {
		_, err = launchtest.Client(t, accord, 0).Amendments(ctx)
		return err
	})
	proposed, err := launchtest.Client(t, accord, 1).Amend(t.Context(), client.Change{ReplaceKey: &client.NewKey{Key: public, NewLife: true}})
	check(t, err)

	b.do(t, chromedp.Navigate(accord.APIs(0)[0]+"/console/#token="+accord.Token(0)))
	b.see(t, "body", "vote it a new life with the key "+base64.StdEncoding.EncodeToString(public))
	b.eval(t, "location.hash = '#accord'")
	b.see(t, "article", "This ends any ledger that Aldmark still has")
	for _, signer := range []int{0, 2} {
		desk := launchtest.Client(t, accord, signer)
		launchtest.Await(t, time.Minute, func(ctx context.Context) error {
			_, err := desk.Sign(ctx, proposed.ID)
			return err
		})
	}
	b.see(t, "body", "Aldmark has been recovered. This ledger was made from nothing.")
	b.expect(t, "trouble", "")
}
