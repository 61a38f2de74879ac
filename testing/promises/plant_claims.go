package main

import "math"

func sold(j *Judge, c *Call, tag string) bool { return lone(j, c, tag) && c.committed() }

// These need claims in the calm sample, which a run that begins on an earlier release cannot have.
var claimPlants = []plant{
	{"a claim was told of a seat that another had", "replay", func(j *Judge, c *Call, _ *[]*Call) bool {
		suits := lone(j, c, "claim") && c.Ans.Reason == "none_left" &&
			j.replay.at(Key{Place{"seats", c.Ref}, "C-05"}, math.MaxUint64).JSON != text(freeSeat)
		if suits {
			c.Status, c.Ans = 200, Answer{Outcome: "committed", Timestamp: "ffffff0000000000", Claimed: runFrom("C-05", c.Req.Ops[0].Count)}
		}
		return suits
	}},
	{"a claim got seats across an aisle", "claims", func(j *Judge, c *Call, _ *[]*Call) bool {
		suits := sold(j, c, "claim") && len(c.Ans.Claimed) == 2
		c.Ans.Claimed = []string{"B-02", "B-04"}
		return suits
	}},
	{"a resend of a claim named other seats", "claims", func(j *Judge, c *Call, more *[]*Call) bool {
		again := clone(c)
		again.Start, again.End, again.Ans.Claimed = c.End+1, c.End+2, []string{"stage"}
		*more = append(*more, again)
		return sold(j, c, "claim")
	}},
	{"a claim was told that its condition had failed", "claims", func(j *Judge, c *Call, _ *[]*Call) bool {
		suits := lone(j, c, "claim") && c.Ans.Reason == "none_left"
		c.Ans.Reason = "condition_failed"
		return suits
	}},
	{"a hall with free seats was called sold out", "none-left", func(j *Judge, c *Call, _ *[]*Call) bool {
		suits := sold(j, c, "lone-claim") && c.Ans.Claimed[0] < "C"
		c.Status, c.Ans = 409, Answer{Outcome: "aborted", Reason: "none_left", Op: new(0)}
		return suits
	}},
	{"a lone buyer got worse seats than the best", "best-seats", func(j *Judge, c *Call, _ *[]*Call) bool {
		suits := sold(j, c, "lone-claim") && c.Ans.Claimed[0] < "C"
		c.Ans.Claimed = runFrom("C-09", len(c.Ans.Claimed))
		return suits
	}},
	{"a reader saw claimed seats without their order", "partial-read", func(_ *Judge, c *Call, _ *[]*Call) bool {
		return isRead(c, "hall") && dropLast(&c.Ans.Results[1])
	}},
}
