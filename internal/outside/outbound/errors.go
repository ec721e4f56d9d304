package outbound

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode"
)

var (
	// ErrIsRelay reports an upstream that is itself a relay.
	ErrIsRelay = errors.New("the server is a relay, not a host of accounts")
	// ErrForbiddenAddress reports a name or redirect that leads where no request may go.
	ErrForbiddenAddress = errors.New("refused to connect")
	// ErrTooLarge reports an answer or a message over its limit.
	ErrTooLarge = errors.New("too large")
	// ErrNoStatus reports an answer that is about something else.
	ErrNoStatus = errors.New("getRepoStatus: the answer does not give this account's status")
	// ErrNoBlock reports an answer that lacks what was asked for.
	ErrNoBlock = errors.New("getBlocks gave no such block")
	// ErrUnreadable reports a message that was passed over. The stream can still be read.
	ErrUnreadable = errors.New("unreadable message")
)

const (
	maxErrorBody  = 8 << 10
	maxErrorText  = 200
	maxRetryAfter = time.Hour
)

// StatusError is an HTTP answer other than success.
type StatusError struct {
	Status        int
	Name, Message string // from an XRPC error body; empty for a proxy's page
	RetryAfter    time.Duration
}

func (e *StatusError) Error() string {
	text := strings.TrimSpace(fmt.Sprintf("HTTP %d %s", e.Status, http.StatusText(e.Status)))
	for _, part := range []string{e.Name, e.Message} {
		if part != "" {
			text += ": " + part
		}
	}
	if e.RetryAfter > 0 {
		text += fmt.Sprintf(" (retry after %s)", e.RetryAfter)
	}
	return text
}

// CloseError is the other side's closing of a WebSocket.
type CloseError struct {
	Code   int
	Reason string
}

func (e *CloseError) Error() string {
	return strings.TrimSpace(fmt.Sprintf("closed by the server with code %d %s", e.Code, e.Reason))
}

// Refusal returns the HTTP answer behind an error, or the zero value if there was none.
func Refusal(err error) StatusError {
	if refused, ok := errors.AsType[*StatusError](err); ok {
		return *refused
	}
	return StatusError{}
}

// RetryAfter is how long the server asked to be left alone: at most an hour, a
// second if it answered 429 and named no time, and 0 if it did not ask.
func RetryAfter(err error) time.Duration { return Refusal(err).RetryAfter }

func refusal(response *http.Response) error {
	if isRelay(response.Header.Get("Server")) {
		return ErrIsRelay
	}
	pause := retryAfter(response)
	dropHeader(response)
	var body struct{ Error, Message string }
	// A proxy's page is not JSON, and then the status says all there is to say.
	_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorBody)).Decode(&body)
	return &StatusError{Status: response.StatusCode, Name: clean(body.Error), Message: clean(body.Message), RetryAfter: pause}
}

// leastUnixTime tells a moment from a number of seconds.
const leastUnixTime = 1_000_000_000

func retryAfter(response *http.Response) time.Duration {
	text := response.Header.Get("Retry-After")
	if response.StatusCode != http.StatusTooManyRequests {
		return timeUntil(text, response.Header)
	}
	// This comes with every answer, and the reference host gives a Unix time in it.
	return max(timeUntil(cmp.Or(text, rateLimitField(response.Header, "Reset")), response.Header), time.Second)
}

// timeUntil counts a moment from the server's own Date, since its clock may be wrong.
func timeUntil(text string, header http.Header) time.Duration {
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	var wait time.Duration
	if number, err := strconv.ParseUint(text, 10, 40); err == nil && number < leastUnixTime {
		wait = time.Duration(number) * time.Second
	} else if err == nil {
		wait = time.Unix(int64(number), 0).Sub(now)
	} else if at, err := http.ParseTime(text); err == nil {
		wait = at.Sub(now)
	}
	return min(max(wait, 0), maxRetryAfter).Round(time.Second)
}

func isRelay(serverHeader string) bool {
	return strings.Contains(strings.ToLower(serverHeader), "atproto-relay")
}

// clean makes a stranger's text one short, printable line.
func clean(text string) string { return Printable(fmt.Sprintf("%.*s", maxErrorText, text)) }

// Printable keeps outside text from moving the cursor, starting a line or reversing one.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}
