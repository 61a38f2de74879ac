package ledgerline

import (
	"slices"
	"time"
)

const (
	// A call is old once it has waited this long, which is about what the slowest failover takes.
	oldAfter = 1500 * time.Millisecond
	// While both wait, so many commits go for each read, which can cost a hundred times as much.
	commitsPerRead = 7
)

// A lane holds the calls that wait for room in one window.
type lane struct {
	reads, others line
	sinceRead     int
	// inWindow counts the calls in that state.
	inWindow int
}

func (l *lane) waiting() int { return l.reads.len() + l.others.len() }

func (l *lane) add(c *call) {
	into := &l.others
	if c.id == nil {
		into = &l.reads
	}
	into.recent = append(into.recent, c)
}

// trim lets go of ended calls, and reports whether any call waits.
func (l *lane) trim() bool {
	l.reads.trim()
	l.others.trim()
	return l.waiting() > 0
}

// next returns the call whose turn it is, or nil if there is none or the window is full.
func (l *lane) next(window int, now time.Time) *call {
	if !l.trim() || l.inWindow >= window {
		return nil
	}
	if l.others.len() == 0 || l.reads.len() > 0 && l.sinceRead >= commitsPerRead {
		l.sinceRead = 0
		return l.reads.next(now)
	}
	l.sinceRead++
	return l.others.next(now)
}

// takeAll may also return calls that have ended.
func (l *lane) takeAll() []*call {
	all := slices.Concat(l.others.old, l.others.recent, l.reads.old, l.reads.recent)
	l.reads, l.others = line{}, line{}
	return all
}

// A line is served oldest first. But while it has old calls the others overtake those, newest first.
// Otherwise a lasting overload would serve every call just as its caller leaves.
type line struct{ old, recent queue }

func (l *line) len() int { return len(l.old) + len(l.recent) }

func (l *line) trim() {
	l.old.trim()
	l.recent.trim()
}

// next needs a line that is trimmed and not empty.
func (l *line) next(now time.Time) *call {
	for len(l.recent) > 0 && now.Sub(l.recent[0].made) >= oldAfter {
		l.old = append(l.old, l.recent.popOldest())
	}
	switch {
	case len(l.old) == 0:
		return l.recent.popOldest()
	case len(l.recent) == 0:
		return l.old.popOldest()
	default:
		return l.recent.popNewest()
	}
}

// A queue may still list calls that have ended.
type queue []*call

// trim drops ended calls from both ends.
func (q *queue) trim() {
	for len(*q) > 0 && (*q)[0].state == ended {
		q.popOldest()
	}
	for len(*q) > 0 && (*q)[len(*q)-1].state == ended {
		q.popNewest()
	}
}

func (q *queue) popOldest() (c *call) {
	c, (*q)[0] = (*q)[0], nil
	*q = (*q)[1:]
	return c
}

func (q *queue) popNewest() (c *call) {
	last := len(*q) - 1
	c, (*q)[last] = (*q)[last], nil
	*q = (*q)[:last]
	return c
}
