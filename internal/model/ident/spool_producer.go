package ident

// SpoolProducerPrefix starts the producer name under which a spool uploads.
const SpoolProducerPrefix = "spool:"

// SpoolIDSeparator joins the producer name of a node's open spool and the id of a released one, in the name of the latter.
const SpoolIDSeparator = ":"

// DeadLetterDestination replaces the name of a reader in a dead letter that a per-node task uploads. No stage has this name.
const DeadLetterDestination = "@dead-letters"

// UnnamedProducerPrefix starts the random name that a client gives to a run without one.
const UnnamedProducerPrefix = "unnamed_"
