package web

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/ports/portstest"
)

// A client that followed a link out of TLS would show its token to a server that had proved nothing.
func TestOnLoopbackLinksKeepTheSchemeOfTheirRequest(t *testing.T) {
	n, address := startNode(t), portstest.Addresses(t, 1)[0]
	runUntilEnd(t, func(ctx context.Context) error {
		return Serve(ctx, n, Config{Listen: address, Log: slog.New(slog.DiscardHandler)})
	})
	anyone := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for _, scheme := range []string{"http://", "https://"} {
		var page []byte
		launchtest.Await(t, 20*time.Second, func(context.Context) error {
			answer, err := anyone.Get(scheme + address + stapiPath)
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			page, err = io.ReadAll(answer.Body)
			return err
		})
		if all, kept := strings.Count(string(page), address), strings.Count(string(page), scheme+address); kept == 0 || kept != all {
			t.Errorf("%d of %d links begin with %s", kept, all, scheme)
		}
	}
}
