package scenario

import "errors"

// Machines says how many machines the simulator takes in a run on several. The relay takes one for each node, and the coordinator one.
type Machines struct {
	Network   int `yaml:"network"`
	Consumers int `yaml:"consumers"`
	// Apart is how many of the consumers' machines the groups that are apart share. Zero means one.
	Apart int `yaml:"apart"`
	// Cores is what each of the simulator's machines should have.
	Cores int `yaml:"cores"`
}

func (m Machines) validate() error {
	return errors.Join(
		within("machines.network", m.Network, 1, 10_000), within("machines.consumers", m.Consumers, 1, 10_000), within("machines.cores", m.Cores, 1, 1024),
		within("machines.apart", m.Apart, 0, m.Consumers-1))
}
