package main

// noteLosses records how many losses `status` has just listed for each group.
func (c *Cluster) noteLosses() {
	for _, g := range c.groups {
		call := &Call{Kind: "losses", Tag: g.Name, Start: now(), End: now(), Count: len(g.Losses), Ans: Answer{Detail: text(g.Losses)}}
		if g.Losses != nil {
			call.Status = 200
		}
		c.rec.add(call)
	}
}

// noLoss wants every list of losses to be there, and empty. No fault loses a commit, and the operator accepts no loss unless the run has failed.
func (j *Judge) noLoss() {
	for _, c := range j.calls {
		if c.Kind == "sound" && c.Status != 200 {
			return
		} else if c.Kind == "losses" {
			j.expect("no-loss", c.Status == 200 && c.Count == 0, j.episodeAt(c.End), c.Tag, c.Ans.Detail)
		}
	}
}
