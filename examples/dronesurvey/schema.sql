CREATE TABLE yields (
  message_id text PRIMARY KEY,
  vehicle text NOT NULL,
  frame text NOT NULL,
  capture_time timestamptz NOT NULL,
  east_m double precision,
  north_m double precision,
  plant_count integer NOT NULL,
  yield_g integer NOT NULL,
  error text
);
