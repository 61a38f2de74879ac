package ledgerline

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnIDsDateFollowsAClockThatIsPutBack(t *testing.T) {
	generateID()
	// The clock in here stands in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		if id := generateID(); !time.Unix(id.Time().UnixTime()).Equal(time.Now()) || id.Version() != 7 {
			t.Errorf("%s is no UUIDv7 of %s", id, time.Now())
		}
	})
}
