package jetstream

import (
	"encoding/json"
	"errors"
	"fmt"
)

// ErrNotJSON means that a client's message is not a JSON object with a type.
var ErrNotJSON = errors.New("the message is not a JSON object")

// maxEntries leaves room for a full filter with repeats.
const maxEntries = 1 << 15

// Options is what a client wants. An empty list means all, and a size of 0 any.
type Options struct {
	WantedCollections   []string `json:"wantedCollections"`
	WantedDIDs          []string `json:"wantedDids"`
	WantedSubjects      []string `json:"wantedSubjects"`
	MaxMessageSizeBytes int      `json:"maxMessageSizeBytes"`
	Kinds               []string `json:"-"` // only the second version has them
}

// skipped is any value, and takes no memory.
type skipped struct{}

func (*skipped) UnmarshalJSON([]byte) error { return nil }

// ParseUpdate reads a client's message. It returns nil for any type but options_update.
func ParseUpdate(message []byte) (*Options, error) {
	var envelope struct {
		Type    string          `json:"type"`
		Payload json.RawMessage `json:"payload"`
	}
	if err := json.Unmarshal(message, &envelope); err != nil {
		return nil, fmt.Errorf("%w: %.200s", ErrNotJSON, err.Error())
	}
	if envelope.Type != "options_update" {
		return nil, nil
	}
	var counted struct{ WantedCollections, WantedDIDs, WantedSubjects []skipped }
	_ = json.Unmarshal(envelope.Payload, &counted) // the next step meets any error
	if entries := len(counted.WantedCollections) + len(counted.WantedDIDs) + len(counted.WantedSubjects); entries > maxEntries {
		return nil, fmt.Errorf("options_update has %d entries, far over the limits of a filter", entries)
	}
	options := new(Options)
	if err := json.Unmarshal(envelope.Payload, options); err != nil && envelope.Payload != nil {
		return nil, fmt.Errorf("the payload of options_update is malformed: %.200s", err.Error())
	}
	return options, nil
}
