package outbound

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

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
	cached, _ := strconv.ParseUint(response.Header.Get("Age"), 10, 31) // only a cache gives one
	return date.Add(time.Duration(cached) * time.Second), err
}
