package admin

import (
	"context"
	"math"
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/api/survey"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
)

func gathered[T any](gather func(ctx context.Context, limit int) wire.Gathered[T]) web.Handler {
	return func(r *http.Request) (any, error) {
		limit, err := web.Number(r, "limit", math.MaxInt32, 1, math.MaxInt32)
		if err != nil {
			return nil, err
		}
		return gather(r.Context(), limit), nil
	}
}

func (a *API) everyConsumer(r *http.Request) (any, error) {
	return a.Survey.Consumers(r.Context(), math.MaxInt32).Items, nil
}

func (a *API) activity(r *http.Request) (any, error) {
	seconds, err := web.Number(r, "seconds", 300, 10, int(survey.MaxWindow.Seconds()))
	if err != nil {
		return nil, err
	}
	return a.Survey.Activity(r.Context(), time.Duration(seconds)*time.Second), nil
}
