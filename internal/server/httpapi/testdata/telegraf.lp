readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.temperature value=181 1799153905001600000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure value=2.1 1799153905001603000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure.inlet value=1.4 1799153905001604000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v0,line=rec,plant=p01,sensor=gateway1.opcua v0=39.1,Quality="The operation succeeded. StatusGood (0x0)" 1799153905007878000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v1,line=rec,plant=p01,sensor=gateway1.opcua v1=14.4,Quality="The operation succeeded. StatusGood (0x0)" 1799153905007886000
readings,device=cnc,host=gateway1,id=ns\=1;s\=state,line=rec,plant=p01,sensor=gateway1.opcua state="FAULT \"E12\"",Quality="The operation succeeded. StatusGood (0x0)" 1799153905007889000
readings,device=cnc,host=gateway1,id=ns\=1;s\=late,line=rec,plant=p01,sensor=gateway1.opcua Quality="The operation succeeded. StatusGood (0x0)",late=1 1799153878850895000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.temperature value=181 1799153906000605000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure value=2.1 1799153906000608000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure.inlet value=1.4 1799153906000609000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v0,line=rec,plant=p01,sensor=gateway1.opcua v0=43.1,Quality="The operation succeeded. StatusGood (0x0)" 1799153906001218000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v1,line=rec,plant=p01,sensor=gateway1.opcua Quality="The operation succeeded. StatusGood (0x0)",v1=78.2 1799153906001223000
readings,device=cnc,host=gateway1,id=ns\=1;s\=state,line=rec,plant=p01,sensor=gateway1.opcua state="FAULT \"E12\"",Quality="The operation succeeded. StatusGood (0x0)" 1799153906001226000
readings,device=cnc,host=gateway1,id=ns\=1;s\=broken,line=rec,plant=p01,sensor=gateway1.opcua broken=60,Quality="The operation succeeded. StatusGood (0x0)" 1799153906001228000
readings,device=cnc,host=gateway1,id=ns\=1;s\=late,line=rec,plant=p01,sensor=gateway1.opcua late=1,Quality="The operation succeeded. StatusGood (0x0)" 1799153863212230000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.temperature value=181 1799153907001517000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure value=2.1 1799153907001521000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure.inlet value=1.4 1799153907001524000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v0,line=rec,plant=p01,sensor=gateway1.opcua v0=15.1,Quality="The operation succeeded. StatusGood (0x0)" 1799153907001324000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v1,line=rec,plant=p01,sensor=gateway1.opcua v1=8,Quality="The operation succeeded. StatusGood (0x0)" 1799153907001357000
readings,device=cnc,host=gateway1,id=ns\=1;s\=state,line=rec,plant=p01,sensor=gateway1.opcua state="FAULT \"E12\"",Quality="The operation succeeded. StatusGood (0x0)" 1799153907001360000
readings,device=cnc,host=gateway1,id=ns\=1;s\=late,line=rec,plant=p01,sensor=gateway1.opcua late=1,Quality="The operation succeeded. StatusGood (0x0)" 1799153886209364000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.temperature value=181 1799153908004552000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure value=2.1 1799153908004557000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure.inlet value=1.4 1799153908004559000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v0,line=rec,plant=p01,sensor=gateway1.opcua v0=73.7,Quality="The operation succeeded. StatusGood (0x0)" 1799153908005461000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v1,line=rec,plant=p01,sensor=gateway1.opcua v1=64.9,Quality="The operation succeeded. StatusGood (0x0)" 1799153908005467000
readings,device=cnc,host=gateway1,id=ns\=1;s\=state,line=rec,plant=p01,sensor=gateway1.opcua state="FAULT \"E12\"",Quality="The operation succeeded. StatusGood (0x0)" 1799153908005471000
readings,device=cnc,host=gateway1,id=ns\=1;s\=broken,line=rec,plant=p01,sensor=gateway1.opcua broken=60,Quality="The operation succeeded. StatusGood (0x0)" 1799153908005474000
readings,device=cnc,host=gateway1,id=ns\=1;s\=late,line=rec,plant=p01,sensor=gateway1.opcua late=1,Quality="The operation succeeded. StatusGood (0x0)" 1799153887841477000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.temperature value=181 1799153909001508000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure value=2.1 1799153909001510000
readings,device=oven,host=gateway1,line=rec,plant=p01,sensor=gateway1.pressure.inlet value=1.4 1799153909001511000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v0,line=rec,plant=p01,sensor=gateway1.opcua v0=98.6,Quality="The operation succeeded. StatusGood (0x0)" 1799153909001481000
readings,device=cnc,host=gateway1,id=ns\=1;s\=v1,line=rec,plant=p01,sensor=gateway1.opcua v1=61.2,Quality="The operation succeeded. StatusGood (0x0)" 1799153909001487000
readings,device=cnc,host=gateway1,id=ns\=1;s\=state,line=rec,plant=p01,sensor=gateway1.opcua state="Rüsten",Quality="The operation succeeded. StatusGood (0x0)" 1799153909001490000
readings,device=cnc,host=gateway1,id=ns\=1;s\=late,line=rec,plant=p01,sensor=gateway1.opcua late=1,Quality="The operation succeeded. StatusGood (0x0)" 1799153907225494000
