package ident

// SpoolProducerPrefix starts the producer name under which a spool uploads.
const SpoolProducerPrefix = "spool:"

// UnnamedProducerPrefix starts the random name that a client gives to a spooling run without one.
const UnnamedProducerPrefix = "unnamed_"
