package ledgerline

import (
	"context"
	"regexp"
)

type traceparentKey struct{}

var (
	traceparentForm = regexp.MustCompile(`^00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$`)
	zeroTraceID     = regexp.MustCompile(`-0+-`)
)

// WithTraceparent returns a context whose commits carry that W3C traceparent.
// One that is empty or malformed is ignored, so that a caller's header cannot fail a sale.
func WithTraceparent(ctx context.Context, traceparent string) context.Context {
	if !traceparentForm.MatchString(traceparent) || zeroTraceID.MatchString(traceparent) {
		traceparent = ""
	}
	return context.WithValue(ctx, traceparentKey{}, traceparent)
}

func traceparentOf(ctx context.Context) string {
	traceparent, _ := ctx.Value(traceparentKey{}).(string)
	return traceparent
}
