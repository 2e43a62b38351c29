CREATE TABLE notes (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  author_id uuid NOT NULL DEFAULT auth.uid() REFERENCES auth.users ON DELETE CASCADE,
  body text NOT NULL,
  is_public boolean NOT NULL DEFAULT false
);
CREATE INDEX ON notes (author_id);

ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY public_notes ON notes FOR SELECT USING (is_public);
CREATE POLICY own_notes ON notes TO authenticated USING (author_id = auth.uid());
