package admin

import (
	"math"
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/api/survey"
	"driftwood.example/driftwood/internal/api/web"
)

// pageSize reads a limit on a list that is whole by default.
func pageSize(r *http.Request) (int, error) {
	return web.Number(r, "limit", math.MaxInt32, 1, math.MaxInt32)
}

func (a *API) repairs(r *http.Request) (any, error) {
	limit, err := pageSize(r)
	if err != nil {
		return nil, err
	}
	return a.Survey.Repairs(r.Context(), limit), nil
}

func (a *API) everyConsumer(r *http.Request) (any, error) {
	return a.Survey.Consumers(r.Context(), "", math.MaxInt32).Items, nil
}

func (a *API) activity(r *http.Request) (any, error) {
	seconds, err := web.Number(r, "seconds", 300, 10, int(survey.MaxWindow.Seconds()))
	if err != nil {
		return nil, err
	}
	return a.Survey.Activity(r.Context(), time.Duration(seconds)*time.Second), nil
}
