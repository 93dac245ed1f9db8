package check

import _ "korvane.example/korvane/test/seeded"
