package station

import "accord.example/boreal/internal/world/msg"

// Learn stands in for a handshake that brings a roster.
func (s *Station) Learn(chain *msg.RosterChain) error { return s.endpoint.Learn(chain) }
