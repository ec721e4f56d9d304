package outbound

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"
)

// Allowance is what an answer says of its server's rate limit: so many requests are Left of a Limit, until a Reset.
type Allowance struct {
	Limit, Left int
	Reset       time.Duration
}

type allowanceKey struct{}

// WithAllowances has each one reported that the answers under a context state.
func WithAllowances(ctx context.Context, report func(Allowance)) context.Context {
	return context.WithValue(ctx, allowanceKey{}, report)
}

func reportAllowance(ctx context.Context, header http.Header) {
	report, wanted := ctx.Value(allowanceKey{}).(func(Allowance))
	limit, noLimit := strconv.Atoi(rateLimitField(header, "Limit"))
	left, noneLeft := strconv.Atoi(rateLimitField(header, "Remaining"))
	if wanted && noLimit == nil && noneLeft == nil {
		report(Allowance{Limit: limit, Left: left, Reset: timeUntil(rateLimitField(header, "Reset"), header)})
	}
}

func rateLimitField(header http.Header, name string) string {
	return cmp.Or(header.Get("RateLimit-"+name), header.Get("X-RateLimit-"+name))
}
