// Command furrow-testbed runs a fleet of Furrow nodes under load and faults, and checks its promises from outside.
package main

import (
	"os"

	"furrow.example/furrow/internal/testing/testbed"
)

func main() {
	os.Exit(testbed.Main(os.Args[1:], os.Stdout, os.Stderr))
}
