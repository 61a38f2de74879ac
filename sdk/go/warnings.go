package ledgerline

import (
	"log/slog"
	"sync/atomic"
	"time"
)

// A right program can get a warning with every read.
const quietAfterWarning = time.Minute

var lastWarning atomic.Pointer[time.Time]

// logWarnings logs what a coordinator says of reads that may have asked the wrong thing.
func logWarnings(warnings []string) {
	if len(warnings) == 0 {
		return
	}
	last, now := lastWarning.Load(), time.Now()
	if (last == nil || now.Sub(*last) >= quietAfterWarning) && lastWarning.CompareAndSwap(last, &now) {
		slog.Warn("ledgerline: " + warnings[0])
	}
}
