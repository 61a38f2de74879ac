package ledgerline

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// A greater lead is left in the id. The cluster then refuses it, which shows that the clock is wrong.
	mostLead = 6 * time.Hour
	// If the wall clock has gained or lost this much on the steady one, it has been set.
	clockStep = time.Second
	// Answers without a date count only once they have gone on so long. Another coordinator may know it.
	undatedFor = time.Second
	// How long NewID waits for the cluster's date.
	datePatience = 2 * time.Second
)

// A clock knows how far this machine's date is ahead of the cluster's, which is taken off new ids.
// Only its date tells a restored cluster that an id is from before the restore. One that is
// dated ahead passes for new, and could commit in both clusters.
type clock struct {
	reading atomic.Pointer[reading]
	// isHopeless says that NewID has waited in vain since the last reading.
	isHopeless atomic.Bool
	// takesAnyLead is for sales with SQL. Under an id that the cluster refuses, their locks stay.
	takesAnyLead bool
	// Only hear uses this, under the dispatcher's mutex.
	undatedSince time.Time
}

type reading struct {
	at   time.Time
	lead time.Duration
}

// hear takes the answer to a question that was sent at asked. Zero stands for no date.
func (c *clock) hear(latestMs uint64, asked, now time.Time) {
	lead, isKnown := c.lead(now)
	if !isKnown && latestMs == 0 {
		if c.undatedSince = cmp.Or(c.undatedSince, now); now.Sub(c.undatedSince) < undatedFor {
			return
		}
	}
	c.undatedSince = time.Time{}
	if latestMs != 0 {
		lead = max(0, now.Sub(time.UnixMilli(int64(latestMs)))-now.Sub(asked))
	}
	if lead > mostLead && !c.takesAnyLead {
		lead = 0
	}
	c.reading.Store(&reading{now, lead})
	c.isHopeless.Store(false)
}

// lead is known if a coordinator has answered since this machine's clock was last set.
func (c *clock) lead(now time.Time) (lead time.Duration, isKnown bool) {
	last := c.reading.Load()
	if last == nil || (now.Round(0).Sub(last.at.Round(0))-now.Sub(last.at)).Abs() >= clockStep {
		return 0, false
	}
	return last.lead, true
}

func (c *clock) isChecked() bool {
	_, isKnown := c.lead(time.Now())
	return isKnown
}
