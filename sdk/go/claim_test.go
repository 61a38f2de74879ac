package ledgerline

import "testing"

func TestAClaimsOptionsLeaveTheOriginalAloneAndSuitNoOtherOperation(t *testing.T) {
	claim := KV("seats").Claim("gala/A", 2, "free", "order")
	if with := claim.ListIn(1, "seats").ReleaseIn(2).message.GetClaim(); with.ListIn.Op != 1 || *with.ReleaseIn != 2 {
		t.Errorf("got %v", with)
	}
	if plain := claim.message.GetClaim(); plain.ListIn != nil || plain.ReleaseIn != nil {
		t.Errorf("the original became %v", plain)
	}
	put := KV("seats").Put("gala/A", "1", "order")
	for _, op := range []Op{put.ListIn(1, "seats"), put.ReleaseIn(1), Op{}.ReleaseIn(1), claim.If(Present).ReleaseIn(1)} {
		if _, err := commitRequest([]Op{op}); err == nil {
			t.Errorf("%v was accepted", op.message)
		}
	}
}

func TestOutcomesStayComparable(t *testing.T) {
	seen := map[Committed]bool{{claimed: "A1"}: true}
	if seen[Committed{}] || !seen[Committed{claimed: "A1"}] {
		t.Error("the seats are part of the outcome")
	}
}
