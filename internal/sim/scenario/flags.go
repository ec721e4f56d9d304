package scenario

import "strings"

// Has reports whether every node is started with a flag. Name, or NAME=VALUE, may be written in one word or two.
func (r Relay) Has(flag string) bool {
	words := " " + strings.ReplaceAll(strings.Join(r.Flags, " "), "=", " ") + " "
	return strings.Contains(words, " "+strings.ReplaceAll(flag, "=", " ")+" ")
}
