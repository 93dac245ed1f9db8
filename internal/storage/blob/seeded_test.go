package blob

import _ "korvane.example/korvane/test/seeded"
