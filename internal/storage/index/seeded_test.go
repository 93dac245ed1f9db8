package index

import _ "korvane.example/korvane/test/seeded"
