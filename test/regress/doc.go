// Package regress holds only tests, one folder for each area, behind the build tag of the
// same name. They stage faults on the built program, and take too long for `make test`:
//
//	make regress
package regress
