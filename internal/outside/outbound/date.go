package outbound

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strconv"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// ErrNoDate reports an answer that does not tell the time.
var ErrNoDate = errors.New("the answer has no date")

var errCachedDate = errors.New("the answer is a cache's, and its date does not tell the time")

// freshAge is no more than a slow answer takes.
const freshAge = time.Second

// Date returns a server's time, to the second, whatever the status of its answer. The address has no query.
//
// Some caches keep an answer's first Date, and others renew it, and both add an Age. So if no request
// gets past the cache, the time is one of two. It then only bears this machine's clock out, and never overrules it.
func (c *Client) Date(ctx context.Context, address string) (time.Time, error) {
	date, age, err := c.dateAndAge(ctx, address)
	if err != nil || age <= freshAge {
		return date, err
	}
	if fresh, age, err := c.dateAndAge(ctx, address+"?"+rand.Text()); err == nil && age <= freshAge {
		return fresh, nil
	}
	if time.Since(date) > age/2 {
		date = date.Add(age)
	}
	if !model.ClocksAgree(time.Now(), date) {
		return time.Time{}, errCachedDate
	}
	return date, nil
}

func (c *Client) dateAndAge(ctx context.Context, address string) (time.Time, time.Duration, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, address, nil)
	if err != nil {
		return time.Time{}, 0, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	request.Header.Set("User-Agent", c.userAgent)
	response, err := c.http.Do(request)
	if err != nil {
		return time.Time{}, 0, err
	}
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil && response.StatusCode >= http.StatusInternalServerError {
		return time.Time{}, 0, errors.New(response.Status) // a proxy's page says nothing of the server behind it
	} else if err != nil {
		return time.Time{}, 0, ErrNoDate
	}
	cached, _ := strconv.ParseUint(response.Header.Get("Age"), 10, 31) // only a cache gives one
	return date, time.Duration(cached) * time.Second, nil
}
