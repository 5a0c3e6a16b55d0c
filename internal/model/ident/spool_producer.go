package ident

// SpoolProducerPrefix starts the producer name under which a spool uploads.
const SpoolProducerPrefix = "spool:"

// SpoolIDSeparator joins the producer name of a node's open spool and the id of a released one, in the name of the latter.
const SpoolIDSeparator = ":"

// UnnamedProducerPrefix starts the random name that a client gives to a run without one.
const UnnamedProducerPrefix = "unnamed_"
