package satellite

import "testing"

func TestOnlyASuspensionSinceTheLastMomentIsAPause(t *testing.T) {
	s, _ := launch(t)
	s.moment()
	s.last.Slept-- // as if the machine had slept since
	if m, _ := s.moment(); !m.Paused {
		t.Error("a running order would outlast the suspension")
	}
	if m, _ := s.moment(); m.Paused {
		t.Error("an order that started after the suspension would be cut short")
	}
}
