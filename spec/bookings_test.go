package spec_test

import "testing"

func TestBookings(t *testing.T) {
	const behind = "==lane"
	checkModel(t, "bookings.pml", []check{
		{defines: "AS_BUILT"},
		{defines: "NO_SUM", violates: "held!=255"},
		{defines: "TRUST_DISK", violates: behind},
		{defines: "ANY_REVISION", violates: behind},
		{defines: "TRUST_SENT", violates: behind},
		{defines: "LOSE_LACKS", violates: behind},
		{defines: "NO_RESEND", violates: behind},
	})
}
