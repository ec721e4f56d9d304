package extent

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

type fixedView struct{ view *model.View }

func (f fixedView) View() *model.View      { return f.view }
func (fixedView) Changed() <-chan struct{} { return nil }

func TestAStoreBeyondAPartitionIsReadThroughAThirdNode(t *testing.T) {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	var nets []*rpc.Network
	for range 3 {
		listener := listen()
		network, err := rpc.New(listener, listener.Addr().String(), "a secret for tests")
		require.NoError(t, err)
		t.Cleanup(network.Close)
		nets = append(nets, network)
	}
	payload := []byte("only on the far side")
	LiveRead.Handle(nets[0], func(context.Context, *ReadRequest) (*ReadReply, error) {
		return &ReadReply{Count: 1, Payloads: [][]byte{payload}}, nil
	})
	seeing := func(storeAddr string) Cluster {
		return fixedView{&model.View{ClusterVersion: model.NewestVersion, Nodes: []model.Node{
			{ID: 1, Addr: storeAddr, Roles: model.Store, Down: true}, {ID: 2, Addr: nets[1].Addr(), Roles: model.Edge},
		}}}
	}
	NewReader(nets[1], seeing(nets[0].Addr()))

	silent, refusing := listen(), listen()
	require.NoError(t, refusing.Close())
	for _, wall := range []net.Listener{silent, refusing} {
		at := model.Location{Extent: 1, Length: HeaderSize + uint32(len(payload)), Checksum: Checksum(payload)}
		read, err := NewReader(nets[2], seeing(wall.Addr().String())).Read(t.Context(), []model.NodeID{1}, []model.Location{at}, rpc.Live)
		require.NoError(t, err)
		require.Equal(t, [][]byte{payload}, read)
	}
}
