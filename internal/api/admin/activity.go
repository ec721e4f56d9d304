package admin

import (
	"math"
	"time"

	"driftwood.example/driftwood/internal/api/survey"
	"driftwood.example/driftwood/internal/api/web"
)

// pageSize reads a limit on a list that is whole by default.
func pageSize(c *web.Call) int { return c.Number("limit", math.MaxInt32, 1, math.MaxInt32) }

func (a *api) repairs(c *web.Call) any { return a.survey.Repairs(c.Context(), pageSize(c)) }

func (a *api) activity(c *web.Call) any {
	seconds := c.Number("seconds", 300, 10, int(survey.MaxWindow.Seconds()))
	return a.survey.Activity(c.Context(), time.Duration(seconds)*time.Second)
}
