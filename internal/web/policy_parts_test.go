package web

import (
	"fmt"
	"testing"

	"accord.example/boreal/client"
)

func TestAPolicySetsTheFieldsThatItsRequestMeans(t *testing.T) {
	read := client.Policy{BarredPartners: []int{}, BarredSatellites: []int{}, RetentionS: 86400, Revision: 3}
	for want, in := range map[string]*policyInput{
		"[]":                                {Body: read},
		"[BARRED_SATELLITES RETENTION_S]":   {Body: read, Sets: []string{"retention_s", "barred_satellites"}},
		"[RESERVE_PERCENT BARRED_PARTNERS]": {Body: client.Policy{BarredPartners: []int{}}},
		"[IN_TURN]":                         {Body: read, Sets: []string{"acknowledge"}},
		"[RESERVE_PERCENT IN_TURN]":         {Body: client.Policy{Acknowledge: client.Now}},
	} {
		if got := fmt.Sprint(in.parts()); got != want {
			t.Errorf("%+v sets %s, and should set %s", in, got, want)
		}
	}
}
