# 4286: an uplink loss names the wrong packets or time

**Open. Found by** a model fixer, who held each `loss` line of two mixed runs against the packets that were heard. Both ran on one processor. Five uplink lines had no lost packet in or near their period. Three were looked at, and each of those phones had lost some earlier.

**The cause,** by the code, for two of the three. A gateway acknowledges one sum of bytes, so a small shortfall hides behind later packets until the flow pauses.

- The sum is of voice and data together. One frame was lost, a packet of data was sent 9 s later, and the line spoke of data.
- The time since which a flow has been unsettled stays behind at an edge. A loss from before a handover was dated from the handover.

The third was dated 4 s after its phone's last packet, and is not traced. Frames that bunch beyond the allowance for voice are carried as data, so their loss is also listed as that.

**No fix has been tried.** The exact one is for a receiver's answer to a Close to say how many numbers of each class it lacks. `TestAFewLostFramesAreNoLossOfLaterData` shows the first case.

The second run had no false drop among 41, and missed 4 of 73 silences of over half a second. Those were not traced. The first, with 20 phones, missed 25 of 200.
