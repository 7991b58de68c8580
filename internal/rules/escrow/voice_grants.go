package escrow

import (
	"fmt"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// OpenVoiceGrant checks a certificate by itself, and returns its motion if that grants a mandate on all satellites.
func OpenVoiceGrant(c *charter.Charter, certificate *msg.Certificate) (*msg.Motion, error) {
	m := NewMandates(c)
	ruling, err := m.rule(certificate)
	if err != nil {
		return nil, err
	}
	if !m.givesVoice(ruling.Motion) {
		return nil, fmt.Errorf("%w certificate: it grants no mandate on all satellites", ErrMalformed)
	}
	return ruling.Motion, nil
}

// VoiceGrants returns the rulings that gave a nation its present voice.
func (m *Mandates) VoiceGrants(nation int) (grants []*Ruling) {
	for _, r := range m.rulings[nation] {
		if m.givesVoice(r.Motion) && hasKey(m.voices.Of(nation), r.Motion.Key) && r.Motion.Mandate == m.voices.mandates[nation] {
			grants = append(grants, r)
		}
	}
	return grants
}
