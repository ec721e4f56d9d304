package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStoreCanBeSparedOnlyIfTheOthersSyncABatch(t *testing.T) {
	v := View{SyncCopies: 2, Nodes: []Node{{ID: 1, Roles: Store}, {ID: 2, Roles: Store}, {ID: 3, Roles: Store, Full: true}, {ID: 4, Roles: Store, Down: true}}}
	require.True(t, v.StoresEnoughWithout(3), "so one that has given way stays so")
	require.False(t, v.StoresEnoughWithout(1))
}
