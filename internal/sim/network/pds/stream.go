package pds

import (
	"net/http"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/socket"
	"driftwood.example/driftwood/internal/sim/record"
)

// stored is where an event's frame lies in the spool, and since when.
type stored struct {
	position, at  int64
	length, seqAt int32
}

// Append gives the event the host's next seq and sends it.
func (h *Host) Append(f frame.Frame) {
	event := stored{h.spool.Append(f.Bytes), time.Now().UnixMicro(), int32(len(f.Bytes)), int32(f.SeqAt)}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.expire()
	h.events = append(h.events, event)
	if delay := h.delay.Load(); delay > 0 {
		time.AfterFunc(time.Duration(delay+1)*time.Microsecond, h.wake)
	}
	h.wakers.Wake()
}

func (h *Host) expire() {
	for len(h.events) > 0 && !h.spool.Holds(h.events[0].position) {
		h.events = h.events[1:]
		h.firstSeq++
		h.expiredBelow = h.firstSeq
	}
}

// NextSeq returns the seq that the next event gets.
func (h *Host) NextSeq() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.nextSeq()
}

func (h *Host) nextSeq() uint64 { return h.firstSeq + uint64(len(h.events)) }

// Restart makes seq the next event's, and drops all subscribers. The events below seq stay if it lies among them.
func (h *Host) Restart(seq uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if seq > h.firstSeq && seq <= h.nextSeq() {
		kept := seq - h.firstSeq
		h.events = h.events[:kept:kept]
	} else {
		h.events, h.firstSeq, h.expiredBelow = nil, seq, 0
	}
	h.interrupt(socket.End)
}

// Trim forgets every event so far, as if the replay window had passed.
func (h *Host) Trim() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events, h.firstSeq = nil, h.nextSeq()
	h.trimmedBelow = h.firstSeq
}

// subscriber is one connection's place in the stream.
type subscriber struct {
	host *Host
	next uint64
	// greeting goes out before any event. If it is an error, the stream ends with it.
	greeting []byte
	refused  bool
	fate     *socket.Step
}

func (h *Host) subscribeRepos(w http.ResponseWriter, r *http.Request) {
	text := r.URL.Query().Get("cursor")
	cursor, err := strconv.ParseUint(text, 10, 63)
	if text != "" && err != nil {
		writeError(w, "InvalidRequest", "the cursor must be a whole number")
		return
	}
	h.mu.Lock()
	s := &subscriber{host: h, next: h.nextSeq(), fate: h.fate}
	if text != "" {
		s.seek(cursor)
	}
	defer h.noteSubscription(s.next)()
	wake := h.wakers.Add()
	h.lastConnected = time.Now().UnixMicro()
	if h.firstConnected == 0 {
		h.firstConnected = h.lastConnected
	}
	h.mu.Unlock()
	h.shared.Connections.Add(1)

	socket.Stream{Fill: s.fill, Wake: wake, Deaf: h.deaf.Load()}.Serve(w, r)

	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.wakers, wake)
}

// noteSubscription needs the lock. The function that it returns takes it.
func (h *Host) noteSubscription(first uint64) (ended func()) {
	now, index := time.Now().UnixMicro(), len(h.subscriptions)
	noted := record.Subscription{From: now, First: now}
	if first < h.nextSeq() {
		noted.First = h.events[first-h.firstSeq].at
	}
	h.subscriptions = append(h.subscriptions, noted)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.subscriptions[index].To = time.Now().UnixMicro()
	}
}

// Subscriptions returns all so far.
func (h *Host) Subscriptions() []record.Subscription {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.subscriptions)
}

func (s *subscriber) seek(cursor uint64) {
	h := s.host
	h.expire()
	switch {
	case cursor >= h.nextSeq():
		s.greeting, s.refused = frame.Error("FutureCursor"), true
	case cursor+1 < h.expiredBelow:
		// A subscriber that only asks for its own last few events again has missed nothing.
		const overlap = 3
		if !h.hasOwnWindow() && (cursor+1+overlap < h.expiredBelow || h.sentBelow < h.expiredBelow) {
			h.shared.Outdated.Add(1)
		}
		fallthrough
	case cursor+1 < h.trimmedBelow:
		s.greeting = frame.Info("OutdatedCursor")
	}
	switch h.mode {
	case IgnoresCursor:
		s.next = h.firstSeq
	case ResendsCursor:
		s.next = max(h.firstSeq, cursor)
	default:
		s.next = max(h.firstSeq, cursor+1)
	}
}

func (s *subscriber) fill(batch *socket.Batch) socket.Step {
	if s.greeting != nil {
		batch.Add(ws.OpBinary, s.greeting)
		s.greeting = nil
	}
	if s.refused {
		return socket.End
	}
	events, step := s.pending()
	for _, event := range events {
		bytes, err := s.host.spool.Read(batch.Scratch, event.position, int(event.length))
		if err != nil {
			batch.Add(ws.OpBinary, frame.Error("ConsumerTooSlow"))
			return socket.End
		}
		batch.Scratch = bytes
		f := frame.Frame{Bytes: bytes, SeqAt: int(event.seqAt)}
		batch.Begin(ws.OpBinary, f.Len(s.next))
		batch.Write(f.Append(batch.AvailableBuffer(), s.next))
		s.next++
		if batch.Len() >= socket.BatchBytes {
			break
		}
	}
	return step
}

// pending returns the events still to be sent. The host never overwrites them, so they can be read without its lock.
func (s *subscriber) pending() ([]stored, socket.Step) {
	h := s.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if *s.fate != socket.Continue {
		return nil, *s.fate
	}
	if s.next < h.firstSeq {
		return nil, socket.End
	}
	h.sentBelow = max(h.sentBelow, s.next)
	events := h.events[s.next-h.firstSeq:]
	if delay := h.delay.Load(); delay > 0 {
		due := time.Now().UnixMicro() - delay
		events = events[:sort.Search(len(events), func(i int) bool { return events[i].at > due })]
	}
	return events, socket.Continue
}
