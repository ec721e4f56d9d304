package record

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	formatVersion = 2
	// itemsPerMessage keeps each gob message small, so neither side holds a second copy of a long list.
	itemsPerMessage = 1 << 16
)

type header struct {
	Version int
	Rest    Ledger
}

// Write sends the ledger in the form that Read takes.
func (l *Ledger) Write(w io.Writer) error {
	encoder := gob.NewEncoder(w)
	head := header{Version: formatVersion, Rest: *l}
	head.Rest.Events = nil
	if err := errors.Join(encoder.Encode(head), WriteList(encoder, l.Events)); err != nil {
		return fmt.Errorf("write ledger: %w", err)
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
	if err := ReadList(decoder, &head.Rest.Events); err != nil {
		return nil, fmt.Errorf("read ledger: %w", err)
	}
	return &head.Rest, nil
}

// WriteList sends a list of any length.
func WriteList[T any](to *gob.Encoder, list []T) error {
	if err := to.Encode(len(list)); err != nil {
		return err
	}
	for items := range slices.Chunk(list, itemsPerMessage) {
		if err := to.Encode(items); err != nil {
			return err
		}
	}
	return nil
}

// ReadList fills an empty list with what WriteList has sent.
func ReadList[T any](from *gob.Decoder, list *[]T) error {
	var count int
	if err := from.Decode(&count); err != nil {
		return err
	}
	for *list = slices.Grow(*list, count); len(*list) < count; {
		var items []T
		if err := from.Decode(&items); err != nil {
			return fmt.Errorf("after %d of %d items: %w", len(*list), count, err)
		}
		*list = append(*list, items...)
	}
	return nil
}
