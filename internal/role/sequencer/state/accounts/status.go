package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A restored account waits for its host's answer for answerGrace, and for checkTime for each account ahead of it.
const answerGrace, checkTime = 2 * time.Minute, 50 * time.Millisecond

// tell sends the relay's own #account, if consumers have another status.
func (m *Machine) tell(a open) {
	status := a.status()
	if a.Rewound && !status.Inactive && m.Reached(model.Version5) {
		status = model.Desynchronized
	}
	if status != a.Announced && (status.Inactive || !a.Unasked) {
		m.setAnnounced(a, status)
		a.StatusSeq = m.storage.SequenceOwn(model.Payload(nil).Append(event.NewAccount(a.did, !status.Inactive, status.Reason), m.At))
	}
}

// setRewound tells consumers by a status, since no #sync can take them to a lower rev.
func (m *Machine) setRewound(a open, rewound bool) {
	if a.Rewound || rewound {
		if m.change(a).Rewound = rewound; m.Reached(model.Version5) {
			m.tell(a)
		}
	}
}

// awaitHost keeps an account from being called active on the word of a host that has not been read since its takedown.
func (m *Machine) awaitHost(a open) {
	if h := m.hosts.Named(a.Identity.Host); h != nil && m.Reached(model.Version5) {
		m.change(a).Unasked = true
		m.Write.Visible.Set(m.owedKey(a, answerGrace+time.Duration(h.Marked)*checkTime), []byte{1})
	}
}

// hearHost ends that wait, with the status that the host last gave.
func (m *Machine) hearHost(a open) {
	if a.Unasked {
		m.change(a).Unasked = false
		m.tell(a)
	}
}
