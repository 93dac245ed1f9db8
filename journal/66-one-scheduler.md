# 66. One scheduler, with settlement first

Each abuse had been given its own limit: 18 limiters and 14 pools of cores, sized one by one. An authority's pools added up to 3.5 times its cores, and none
of them knew of settlement, but for a pause of 60 ms in checking signatures. Overload from 600 clients took finality to 3.7 s, and floods of reservations or transfers put cycles minutes behind.
