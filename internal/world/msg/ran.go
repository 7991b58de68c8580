package msg

// Ran answers whether an order ran, in the API's words: "yes", "no", "partly" or "unknown". It is empty
// until the order has ended. It follows from what partners are told too, so no record stores it.
func Ran(s State, d Doubt) string {
	switch {
	case !s.Ended():
		return ""
	case s == State_EXECUTED:
		return "yes"
	case d == Doubt_DOUBT_CUT_SHORT:
		return "partly"
	case d == Doubt_DOUBT_NO_RECORD:
		return "unknown"
	}
	return "no"
}
