package outbound

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"
)

// ErrNoDate reports an answer that does not tell the time.
var ErrNoDate = errors.New("the answer has no date")

// Date returns a server's time, to the second, whatever the status of its answer.
func (c *Client) Date(ctx context.Context, address string) (time.Time, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, address, nil)
	if err != nil {
		return time.Time{}, err
	}
	request.Header.Set("User-Agent", c.userAgent)
	response, err := c.http.Do(request)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil && response.StatusCode >= http.StatusInternalServerError {
		return time.Time{}, errors.New(response.Status) // a proxy's page says nothing of the server behind it
	} else if err != nil {
		return time.Time{}, ErrNoDate
	}
	cached, _ := strconv.ParseUint(response.Header.Get("Age"), 10, 31) // only a cache gives one
	return date.Add(time.Duration(cached) * time.Second), nil
}
