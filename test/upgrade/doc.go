// Package upgrade holds only tests, behind the build tag of the same name. They build the
// first release from git history, fill it with data, and upgrade it to this tree:
//
//	make upgrade
package upgrade
