package kernel

import "time"

// Each packet takes one to three ticks, on top of its link's delay. Packets that arrive together cost less real time.
const tick = 100 * time.Microsecond

// Link is the way from one machine to another. The zero Link is sound. What it holds up arrives once it is mended.
type Link struct {
	Cut   bool
	Delay time.Duration
	// Largest, if set, is the largest write that passes, as with a wrong MTU. A connection hangs at a larger one.
	Largest int
	// BytesPerSecond, if set, is the speed of each connection.
	BytesPerSecond int
}

type packetKind int

const (
	bytesOnly packetKind = iota
	opening
	opened
	ending
	reset
)

type packet struct {
	kind packetKind
	data []byte
	due  time.Time
	// carried is when a narrow link will have got it through. It counts only for as long as the link is narrow.
	carried time.Time
}

// SetLink changes one direction.
func (k *Kernel) SetLink(from, to *Machine, link Link) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.links[[2]*Machine{from, to}] = link
	k.retryHeld()
}

// MendLinks makes every link sound.
func (k *Kernel) MendLinks() {
	k.mu.Lock()
	defer k.mu.Unlock()
	clear(k.links)
	k.retryHeld()
}

// Owner is the machine that last listened on a port, or nil.
func (k *Kernel) Owner(port uint16) *Machine {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.owners[port]
}

// Callers are the machines that have a connection to a port.
func (k *Kernel) Callers(port uint16) (callers []*Machine) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, d := range k.files {
		if s := d.socket; s != nil && s.connected && s.remote.Port() == port {
			callers = append(callers, s.machine)
		}
	}
	return callers
}

func (s *socket) link() Link { return s.machine.k.links[[2]*Machine{s.machine, s.peer.machine}] }

func (s *socket) send(p packet) {
	k, link := s.machine.k, s.link()
	p.due = time.Now().Truncate(tick).Add(link.Delay + tick*time.Duration(1+k.random.IntN(3)))
	if len(s.flight) > 0 && p.due.Before(s.flight[len(s.flight)-1].due) {
		p.due = s.flight[len(s.flight)-1].due
	}
	if link.BytesPerSecond > 0 {
		if p.carried = p.due; len(s.flight) > 0 && p.carried.Before(s.flight[len(s.flight)-1].carried) {
			p.carried = s.flight[len(s.flight)-1].carried
		}
		p.carried = p.carried.Add(time.Duration(len(p.data)) * time.Second / time.Duration(link.BytesPerSecond))
	}
	if s.flight = append(s.flight, p); len(s.flight) == 1 {
		k.at(p.due, s.deliver)
	}
}

func (s *socket) deliver() {
	for k, link := s.machine.k, s.link(); len(s.flight) > 0; {
		p := s.flight[0]
		switch {
		case time.Now().Before(p.due):
			k.at(p.due, s.deliver)
			return
		case link.BytesPerSecond > 0 && time.Now().Before(p.carried):
			k.held[s] = true
			k.at(p.carried, s.deliver)
			return
		case link.Cut, s.machine.off, s.peer.machine.off, link.Largest > 0 && len(p.data) > link.Largest:
			k.held[s] = true
			return
		}
		s.flight[0], s.flight = packet{}, s.flight[1:]
		s.peer.receive(p)
	}
}

func (k *Kernel) retryHeld() {
	for s := range k.held {
		k.at(time.Now().Add(tick), s.deliver)
	}
	clear(k.held)
}
