package plan

import (
	"fmt"
	"slices"
	"testing"

	"driftwood.example/driftwood/test/testkit"
)

func TestManySmallFloodsLeaveTheOthersTheirRoom(t *testing.T) {
	const honest, floods = 60, 200
	written, _ := fillWithLatecomers(slices.Repeat([]float64{0.01}, honest+floods), honest, 1)
	var starved error
	if least := slices.Min(written[:honest]); least < 0.99 {
		starved = fmt.Errorf("an honest host could write %.2f of its events", least)
	}
	testkit.OpenBug(t, "H2", starved)
}
