package record

import (
	"encoding/gob"
	"fmt"
	"io"
	"slices"
)

const (
	formatVersion = 1
	// eventsPerMessage keeps each gob message small, so neither side holds a second copy of a large ledger.
	eventsPerMessage = 1 << 16
)

type header struct {
	Version, Events int
	Rest            Ledger
}

// Write sends the ledger in the form that Read takes.
func (l *Ledger) Write(w io.Writer) error {
	encoder := gob.NewEncoder(w)
	head := header{Version: formatVersion, Events: len(l.Events), Rest: *l}
	head.Rest.Events = nil
	if err := encoder.Encode(head); err != nil {
		return fmt.Errorf("write ledger: %w", err)
	}
	for events := range slices.Chunk(l.Events, eventsPerMessage) {
		if err := encoder.Encode(events); err != nil {
			return fmt.Errorf("write ledger: %w", err)
		}
	}
	return nil
}

// Read reads one ledger. One that was cut short is an error.
func Read(r io.Reader) (*Ledger, error) {
	decoder := gob.NewDecoder(r)
	var head header
	if err := decoder.Decode(&head); err != nil {
		return nil, fmt.Errorf("read ledger: %w", err)
	}
	if head.Version != formatVersion {
		return nil, fmt.Errorf("read ledger: it has format %d, and this program reads format %d", head.Version, formatVersion)
	}
	ledger := &head.Rest
	for len(ledger.Events) < head.Events {
		var events []Event
		if err := decoder.Decode(&events); err != nil {
			return nil, fmt.Errorf("read ledger: after %d of %d events: %w", len(ledger.Events), head.Events, err)
		}
		ledger.Events = append(ledger.Events, events...)
	}
	return ledger, nil
}
