package textfile

import _ "korvane.example/korvane/test/seeded"
