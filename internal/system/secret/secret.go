// Package secret reads passwords, which never appear on a command line.
package secret

import (
	"os"
	"strings"
)

// Read returns the secret in a file or, if file is "", in an environment
// variable. Space around it and a byte order mark are not part of it.
func Read(variable, file string) (string, error) {
	text := os.Getenv(variable)
	if file != "" {
		content, err := os.ReadFile(file)
		if err != nil {
			return "", err
		}
		text = string(content)
	}
	return strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")), nil
}
