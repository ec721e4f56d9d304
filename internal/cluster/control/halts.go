package control

import "driftwood.example/driftwood/internal/cluster/model"

// Halt is a reason why no event can get a seq.
type Halt struct {
	// Cause follows "because". It is for consumers too, so it names no node.
	Cause string
	// Report is what an operator is told.
	Report string
}

// Halts is the one list that health, readiness, the status, explain and the consumers' notices read.
func (r *HeartbeatReply) Halts(view *model.View) (halts []Halt) {
	stops := func(holds bool, cause, remedy string) {
		if holds {
			halts = append(halts, Halt{cause, "the feed has stopped, because " + cause + ": " + remedy})
		}
	}
	if r.Starting != "" {
		return []Halt{{"the relay has restarted, and cannot go on yet", r.Starting}}
	}
	if r.Halted {
		halts = append(halts, Halt{"the directory does not answer", "the feed waits for the directory, while history is served: " + r.DirectoryProblem})
	}
	stops(view.LacksStores(), "too few stores are up and have room", "start them, or add room")
	stops(r.VotersFull, "most voters' disks are full", "add room at their sequencer/")
	stops(r.NoReader, "no node reads the hosts", "start one with the role ingest")
	stops(r.NoneStored, "too few stores take the events", "mend the links to the stores, or their disks")
	return halts
}
