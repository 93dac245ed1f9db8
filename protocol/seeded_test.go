package protocol

import _ "korvane.example/korvane/test/seeded"
