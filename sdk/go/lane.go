package ledgerline

import "time"

// Once the oldest call has waited this long, which is about what the slowest failover takes, the
// newest go first. Otherwise a lasting overload would serve every call just as its caller leaves.
const crowdedAfter = 1500 * time.Millisecond

// A lane holds the calls that wait for room in one window.
type lane struct {
	// waiting may still list calls that have ended.
	waiting []*call
	// inWindow counts the calls in that state.
	inWindow int
}

// trim drops ended calls from both ends, and reports whether any call waits.
func (l *lane) trim() bool {
	for len(l.waiting) > 0 && l.waiting[0].state == ended {
		l.popOldest()
	}
	for len(l.waiting) > 0 && l.waiting[len(l.waiting)-1].state == ended {
		l.popNewest()
	}
	return len(l.waiting) > 0
}

// next returns the call whose turn it is, or nil if there is none or the window is full.
func (l *lane) next(window int, now time.Time) *call {
	if !l.trim() || l.inWindow >= window {
		return nil
	}
	if now.Sub(l.waiting[0].made) >= crowdedAfter {
		return l.popNewest()
	}
	return l.popOldest()
}

func (l *lane) popOldest() (c *call) {
	c, l.waiting[0] = l.waiting[0], nil
	l.waiting = l.waiting[1:]
	return c
}

func (l *lane) popNewest() (c *call) {
	last := len(l.waiting) - 1
	c, l.waiting[last] = l.waiting[last], nil
	l.waiting = l.waiting[:last]
	return c
}
