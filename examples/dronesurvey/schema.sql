CREATE TABLE yields (
  message_id text PRIMARY KEY,
  vehicle text NOT NULL,
  frame text NOT NULL,
  east_m double precision NOT NULL,
  north_m double precision NOT NULL,
  plant_count integer NOT NULL,
  yield_g integer NOT NULL,
  error text
);
