package dst

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
)

// These are the costs on a machine of two cores, in time for which both are busy.
const (
	eventCost, dialCost = 200 * time.Microsecond, 500 * time.Microsecond
	// workSlice is how long the work gate lets computing hold up all else.
	workSlice = 5 * ms
	diskRate  = 200e6 // bytes a second

	probeInterval = 100 * ms
)

// compute reads, verifies and dials for a slice, during which the process does nothing else. Dials get a third of it, or what is spare.
func (in *ingest) compute() {
	w, s, slice := in.world, in.reader.sockets, workSlice
	if w.sabotage.unboundedWork {
		slice = time.Hour
	}
	s.read(w)
	if len(s.toDial) > 0 {
		slice = slice * 2 / 3
	}
	events := min(len(s.toVerify), int(slice/eventCost))
	s.verified, s.toVerify = append(s.verified, s.toVerify[:events]...), s.toVerify[events:]
	spent := time.Duration(events) * eventCost
	for ; len(s.toDial) > 0 && (spent < workSlice || w.sabotage.unboundedWork); spent += dialCost {
		s.dial(w.crowd)
	}
	in.pausedUntil = w.now + spent
	in.after(max(spent, workSlice), in.compute)
}

// occupyDisk has every sync wait until so many more bytes are written.
func (s *server) occupyDisk(bytes int) {
	s.slowUntil = max(s.slowUntil, s.world.now) + time.Duration(float64(bytes)/diskRate*float64(time.Second))
}

// probe times the links to the other readers, and the wait for a core. It returns a reader of the figures.
func (in *ingest) probe() func(*control.Vitals) {
	w, r := in.world, in.reader
	type trip struct{ began, took time.Duration }
	trips := make([]trip, len(w.readers))
	for i, peer := range w.readers {
		t := &trips[i]
		in.every(probeInterval, func() {
			if t.began == 0 {
				t.began = w.now
			}
			in.reply(peer.run.process, func() {
				peer.run.reply(in.process, func() {
					if t.began != 0 {
						*t = trip{took: w.now - t.began}
					}
				})
			})
		})
	}
	stalled := func() time.Duration { return max(r.stall, w.now-r.woke-probeInterval*3/5) }
	in.every(probeInterval/2, func() { r.woke, r.stall = w.now, stalled()*4/5 })
	return func(v *control.Vitals) {
		v.Throttle, v.Progress.Uptime, v.Progress.Stall = r.sockets.queue.Throttle(w.clock()), w.now-r.started, stalled()
		for i, t := range trips {
			if t.began != 0 {
				t.took = max(t.took, w.now-t.began)
			}
			if peer := w.readers[i]; peer != r {
				v.Progress.Links = append(v.Progress.Links, control.LinkDelay{Peer: peer.id, Delay: t.took})
			}
		}
	}
}
