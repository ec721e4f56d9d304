package directory

import (
	"log/slog"
	"net/url"
)

// secretURL may hold a password, which a log does not show.
type secretURL string

// LogValue implements slog.LogValuer.
func (s secretURL) LogValue() slog.Value {
	u, _ := url.Parse(string(s)) // nil shows as nothing
	return slog.StringValue(u.Redacted())
}
