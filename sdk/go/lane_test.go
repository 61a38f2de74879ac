package ledgerline

import (
	"slices"
	"testing"
	"time"
)

// leaving queues reads and commits of these ages in milliseconds, and returns the ages as they leave.
func leaving(reads, commits []int64) (ages []int64) {
	l, now := lane{}, time.Now()
	for at, age := range slices.Concat(reads, commits) {
		c := &call{state: queued, made: now.Add(-time.Duration(age) * time.Millisecond)}
		if at >= len(reads) {
			c.id = []byte{1}
		}
		l.add(c)
	}
	for c := l.next(1, now); c != nil; c = l.next(1, now) {
		ages = append(ages, now.Sub(c.made).Milliseconds())
	}
	return ages
}

func TestOrderOfLeaving(t *testing.T) {
	for name, it := range map[string][3][]int64{
		"after a stall":    {nil, {900, 20, 10}, {900, 20, 10}},
		"in a crowd":       {nil, {6000, 4000, 20, 10}, {10, 20, 6000, 4000}},
		"behind the reads": {{99, 98, 97}, {8, 7, 6, 5, 4, 3, 2, 1}, {8, 7, 6, 5, 4, 3, 2, 99, 1, 98, 97}},
	} {
		if got := leaving(it[0], it[1]); !slices.Equal(got, it[2]) {
			t.Errorf("%s: %v", name, got)
		}
	}
}
