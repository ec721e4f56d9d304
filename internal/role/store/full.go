package store

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
)

// WhyFull says what takes a full store's room, and what would give it back.
func (s *Store) WhyFull() error {
	switch usage := s.disk.Usage(); {
	case usage.Lacks == 0 && usage.Outgrown:
		return errors.New("the disk is full until a batch of events is rewritten, and may be too small for that: add room or raise --max-disk")
	case usage.Lacks == 0:
		return errors.New("the disk is full: add room or stores, or wait for old events to expire")
	case usage.Limited:
		return errors.New("the disk is full, since --max-disk is too low even for a store with no events: raise it")
	default:
		return fmt.Errorf("the disk is full of other files than events, such as those in sequencer/: events take %s, and without them the store would still lack %s; add room, or remove files that are not the relay's",
			humanize.Bytes(uint64(usage.Stored)), humanize.Bytes(uint64(usage.Lacks)))
	}
}
