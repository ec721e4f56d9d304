package accounts

import (
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// From Version5 on, whatever frees an account's parked commits, one command lets out only so many bytes of
// them. An account that has more waits in a list, through which the leader goes at the pace of the consumers.

// leastCommitBytes bounds the number of commits in a step.
const leastCommitBytes = 1 << 10

// Begin starts a command.
func (m *Machine) Begin() { m.allowance = stepBytes }

// bytes is about the size of the commit's frame, or 0 if it is from before Version5 and had only a small batch.
func (p *parkedCommit) bytes() int {
	if p.Size > 0 {
		return max(p.Size.Bytes(), leastCommitBytes)
	} else if p.At.Location.Length > largeBatch {
		return int(p.At.Location.Length)
	}
	return 0
}

// isNext reports whether a parked commit may follow the head now.
func (m *Machine) isNext(a open, p *parkedCommit) bool {
	return p != nil && m.releasable(a.account, p) && m.chains(a, &p.Claim)
}

// releasing reports whether an account's next commit waits only for its turn. Nothing later may overtake it.
func (m *Machine) releasing(a open) (listed bool) {
	if m.Totals.Releasing && a.Parked > 0 && !a.status().Inactive {
		m.Check(m.Write.Get(ledger.Releasing.ByName(a.did), func([]byte) error {
			listed = true
			return nil
		}))
	}
	return listed && m.isNext(a, m.firstParked(a, a.ParkedFrom))
}

// releaseAllowed lets out the parked commits that chain, as far as the allowance goes, and drops those that never can.
// The others are left to the account's check. With atLeastOne, the first goes whatever its size.
func (m *Machine) releaseAllowed(a open, atLeastOne bool) {
	due := func(p *parkedCommit) bool {
		return outdated(a.account, p) || m.isNext(a, p) && (atLeastOne || p.bytes() <= m.allowance)
	}
	for p := m.takeParked(a, due); p != nil; p = m.takeParked(a, due) {
		if !outdated(a.account, p) {
			m.accept(a, &p.Claim, p.At)
			m.allowance, atLeastOne = m.allowance-p.bytes(), false
		}
	}
	if m.isNext(a, m.firstParked(a, a.ParkedFrom)) {
		m.Write.Visible.Set(ledger.Releasing.ByName(a.did), nil)
		m.Totals.Releasing = true
	}
}

func (m *Machine) stopReleasing(a open) {
	if m.Totals.Releasing {
		m.Write.Visible.Delete(ledger.Releasing.ByName(a.did))
	}
}

// ReleaseNext gives the next account of the list its turn, of about so many bytes, and returns how many went out.
func (m *Machine) ReleaseNext(bytes int) (released int) {
	var did string
	for _, after := range []string{m.Totals.LastReleased, ""} {
		if did == "" {
			m.Check(m.Write.Scan(ledger.Releasing.Key(), justAfter(after), func(key, _ []byte) (bool, error) {
				did = string(key)
				return false, nil
			}))
		}
	}
	if m.Totals.LastReleased, m.Totals.Releasing = did, did != ""; did == "" {
		return 0
	}
	a := m.account(did)
	m.stopReleasing(a)
	if m.allowance = bytes; !a.status().Inactive { // or it goes on when it is active again
		m.releaseAllowed(a, true)
	}
	return bytes - m.allowance
}
