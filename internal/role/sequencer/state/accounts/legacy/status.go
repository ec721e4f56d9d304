package legacy

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Restored accounts wait for their host's first answer for answerGrace. After that they wait
// while it goes on answering, with pauses that outlast the reference host's rate limit.
const answerGrace, nextAnswerGrace = 2 * time.Minute, 10 * time.Minute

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
		m.hosts.Await(h, answerGrace)
		m.Write.Visible.Set(m.owedKey(a, answerGrace), []byte{1})
	}
}

// giveUpOnHost ends that wait, unless a later restore or an answer has prolonged it.
func (m *Machine) giveUpOnHost(a open) {
	if h := m.hosts.Named(a.Identity.Host); a.Unasked && h != nil && h.AwaitedUntil > m.Totals.Now {
		m.Write.Visible.Set(m.owedKey(a, h.AwaitedUntil-m.Totals.Now), []byte{1})
		return
	}
	m.endWait(a)
}

// hearHost takes the host's word on an account.
func (m *Machine) hearHost(a open) {
	if !a.Unasked {
		return
	}
	if h := m.hosts.Named(a.Identity.Host); h != nil {
		m.hosts.Await(h, nextAnswerGrace)
	}
	m.endWait(a)
}

// endWait announces the status that the host last gave.
func (m *Machine) endWait(a open) {
	if a.Unasked {
		m.change(a).Unasked = false
		m.tell(a)
	}
}
