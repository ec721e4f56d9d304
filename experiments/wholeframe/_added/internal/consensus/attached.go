package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"driftwood.example/driftwood/internal/frames"
)

// bundle sends its entries' data beside the messages, so the leader copies none of it for a follower.
type bundle []packet

func (b *bundle) Attachments() (fields []*[]byte) {
	for i := range *b {
		p := &(*b)[i]
		fields = append(fields, frames.Fields(&p.Data, p.Entries)...)
	}
	return fields
}

// pack strips the entries from a message that only this link holds. The entries themselves are shared.
func (p *packet) pack(m *pb.Message) (err error) {
	whole := m.Entries
	defer func() { m.Entries = whole }()
	m.Entries, p.Entries = nil, len(whole)
	for _, e := range whole {
		m.Entries, p.Data = append(m.Entries, &pb.Entry{Term: e.Term, Index: e.Index, Type: e.Type}), append(p.Data, e.Data)
	}
	p.Raft, err = proto.Marshal(m)
	return err
}

func (p *packet) unpack(m *pb.Message) error {
	err := proto.Unmarshal(p.Raft, m)
	for i, e := range m.Entries {
		e.Data = p.Data[i]
	}
	return err
}
